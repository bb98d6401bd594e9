"""`archive serve --vm shop` keeps a schedule. The registry is then lost, and is rebuilt from the hosts, which forgets the disks' VM labels.

The service stores its schedule again, but that now covers no disk. So the VM is never backed up again, the service logs nothing, and `backup_overdue`
does not fire (P263). With `mistyped`, there is no fault, and the service is given a label that no disk has. With `control`, the registry stays."""
from rigs.oncall_rig import *

ARCHIVE = f'file://{ROOT}/archive --key {ROOT}/key'
def points(): return len(tw(f'archive list {ARCHIVE}'))
cluster('ash'); tw('disk create db --size 4M --host ash --vm shop'); put('db', b'A' * MIB); tw(f'archive init {ARCHIVE}')
service = spawn([BIN, 'archive', 'serve', *f'{ARCHIVE} --vm {"Shop" if "mistyped" in sys.argv and not CONTROL else "shop"} --every 2s --keep 30d'.split()], 'service')
if 'mistyped' not in sys.argv:
    assert until(points, 20, .2)
    if not CONTROL: restore_registry(None); hosts_up('ash'); assert serving('db')
time.sleep(8); before, logged = points(), len(log('service')); put('db', b'B' * MIB); time.sleep(20)

note('points:', before, 'and then', points(), 'alerts:', alerts(), 'log:', log('service')[logged:][:300])
is_told = service.poll() is not None or alerts() or 'ERROR' in log('service')[logged:]
verdict(points() == before and not is_told, 'the VM has had no backup for ten periods, with no alert and no error', 'it is backed up, or the operator is told')
