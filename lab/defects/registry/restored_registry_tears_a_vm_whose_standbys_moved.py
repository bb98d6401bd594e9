"""A VM's standbys move from cedar to birch after the registry's last backup. Its guest writes a counter to each of four disks in turn, and flushes each write.
The owner loses its drive, and the registry is restored.

Birch has the common point. But the advice is `disk force-start` for each disk, which exits 0 with no warning, and the VM may get a state that it never had.
Right: `vm recover` is advised and works. With `control`, the backup knows of the move."""
from rigs.oncall_rig import *

cluster('ash birch cedar', size='400M')
DISKS = [f'web-{n}' for n in range(4)]
def protect(host):
    tw(f'vm protect web --to {host}')
    for d in DISKS: assert until(lambda d=d: copies(d) == [('ash', 'owner'), (host, 'standby')], 60, .3); current(d)
for d in DISKS: tw(f'disk create {d} --size 4M --host ash --vm web')
protect('cedar'); tw(f'registry backup {ROOT}/saved.json'); protect('birch')
if CONTROL: tw(f'registry backup {ROOT}/saved.json')
if not os.fork():
    try:
        handles = [guest(d) for d in DISKS]
        for count in range(1, 1 << 30):
            for h in handles: h.pwrite(struct.pack('Q', count) * 512, 0); h.flush()
    finally: os._exit(0)
time.sleep(4); down('ash'); erase('ash'); restore_registry(f'{ROOT}/saved.json'); up('ash')
assert until(lambda: all(disk(d)['waiting'] for d in DISKS), 40, .5); time.sleep(6)
commands = [disk(d)['waiting']['command'].removeprefix('tidewater ') for d in DISKS]; note(commands)
is_recovered = say('vm recover web --as new').returncode == 0
if is_recovered: note('recovered:', [struct.unpack_from('Q', contents(f'new-{d}'))[0] for d in DISKS])
is_forced = 'vm recover' not in commands[0] and not any(run(it).returncode for it in commands)
if not is_forced and not is_recovered: verdict(True, 'the common point cannot be used', '')
names = DISKS if is_forced else [f'new-{d}' for d in DISKS]
assert all(serving(d) for d in names)
got = [struct.unpack_from('Q', contents(d))[0] for d in names]
is_torn = got != sorted(got, reverse=True) or got[0] - got[-1] > 1
verdict(is_forced or is_torn, f'each disk was started from its own point, with no warning: {got}', f'the VM is at one instant: {got}')
