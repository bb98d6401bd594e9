"""One disk of a protected VM has been handed to its async standby, so the VM's last common point stands still. The guest overwrites a block that has
one bad sector there. The other disk's host then dies. A bad sector may cost only that sector (P215), so `vm recover` must give the VM's common point (P38, P47).

With `control` the sector is sound."""
from rigs.core_rig import *

# isort: split
# The first rig makes the namespaces.
from rigs.bad_sectors import make_unreadable

ash, cedar = Host('ash', size='200M'), Host('cedar', drive=True, size='640M'); start(); before = {}
for disk in 'root', 'data': tw(f'disk create {disk} --size 16M --host ash --vm web'); guest = ash.connect(disk); before[disk] = fill(guest, 16); guest.shutdown()
tw('vm protect web --to cedar'); await_('the standbys', lambda: all(show(disk)['standby']['state'] == 'current' for disk in before)); time.sleep(3)
tw('move start root --to cedar --wait'); time.sleep(3)
guest = cedar.connect('follow/root'); assert drive.write(guest, 7, 0) and drive.flush(guest)
if not IS_CONTROL: make_unreadable(cedar.drive, image('root', 'cedar'), 1000 * 4096)
assert drive.write(guest, 7, 1000, 60) and drive.flush(guest, 60); time.sleep(4); say(run('alerts').said)
ash.kill(); is_recovered = until(lambda: run('vm recover web --as saved').returncode == 0, 45, 1)
verdict(not is_recovered, f'the common point is gone: {is_recovered or run("vm recover web --as saved").said}', 'the VM was recovered from its common point')
