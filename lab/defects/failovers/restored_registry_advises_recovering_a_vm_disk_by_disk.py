"""A VM is protected after the registry's last backup. Its guest writes a counter to each of four disks in turn, and flushes each write.
The owner's host is lost for good. The registry is restored, and that host is waived.

The only alert advises `disk recover` for each disk, with no warning, and the VM may get a state that it never had.
Right: the advice is `vm recover`. With `control`, the backup knows of the protection."""
from rigs.oncall_rig import *

cluster('ash birch', size='400M')
DISKS = [f'web-{n}' for n in range(4)]
for d in DISKS: tw(f'disk create {d} --size 4M --host ash --vm web')
tw(f'registry backup {ROOT}/saved.json'); tw('vm protect web --to birch')
for d in DISKS: current(d)
if CONTROL: tw(f'registry backup {ROOT}/saved.json')
if not os.fork():
    try:
        handles = [guest(d) for d in DISKS]
        for count in range(1, 1 << 30):
            for h in handles: h.pwrite(struct.pack('Q', count) * 512, 0); h.flush()
    finally: os._exit(0)
time.sleep(4); down('ash'); restore_registry(f'{ROOT}/saved.json'); time.sleep(8); say('host waive ash'); time.sleep(6)
advice = next(message for kind, _, message in alerts() if kind == 'host_down'); note(advice)
is_by_disk = 'disk recover' in advice and 'vm recover' not in advice
for line in [f'disk recover {d} --as new-{d}' for d in DISKS] if is_by_disk else ['vm recover web --as new']: assert say(line).returncode == 0
got = [struct.unpack_from('Q', contents(f'new-{d}'))[0] for d in DISKS]
is_torn = got != sorted(got, reverse=True) or got[0] - got[-1] > 1
verdict(is_by_disk or is_torn, f'the advice recovers each disk from its own point: {got}', f'the VM is at one instant: {got}')
