"""One bad sector in the image of a protected VM's standby leaves that standby unusable for good, and the VM without a common point.
It follows its owner no more, serves no point, and cannot be recovered from, although all its other blocks are sound.

The standby must save a block's old contents in a pin's layer before it overwrites the block. That read fails, so the fold fails, and
so does every later try. By default the guest overwrites the block while the standby's agent restarts. With the argument `repair`, an
operator runs `disk verify --repair` instead, as the runbook says. With `alone` as well, the disks are not protected as a unit, which is
the control: the new data then replaces the bad sector."""
from rigs.bad_sectors import Drive, make_unreadable
from rigs.mirrors import *
drive = Drive('birch'); start()
for disk in 'root', 'data': tw(f'disk create {disk} --size 16M --host ash --vm web'); fill('ash', disk, 16 * MIB)
if 'alone' in sys.argv: [tw(f'standby add {disk} --to birch --sync') for disk in ('root', 'data')]
else: tw('vm protect web --to birch --sync')
current('root'); current('data'); time.sleep(1)
make_unreadable(drive, path_of('data', 'birch'), 5 * MIB)
if 'repair' in sys.argv:
    for line in 'disk verify data', 'disk verify data --repair', 'disk verify data':
        code, result, error = run(line); print(f'{line}: exit {code},', result['compared'][0]['bytes_different'] if result else error); time.sleep(1)
else:
    stop('birch'); h = conn('ash', 'data'); h.pwrite(os.urandom(4096), 5 * MIB); h.flush(); agent('birch'); time.sleep(3)
h = conn('ash', 'data'); h.pwrite(bytes(4096), 0); h.flush(); time.sleep(7)
is_current = until(lambda: standby('data')['state'] == standby('root')['state'] == 'current', 30, 0.5)
for disk in 'root', 'data': print(disk, {key: standby(disk).get(key) for key in ('state', 'can_promote', 'error')})
kill('ash')
code, _, error = run('disk recover data --as saved'); print('disk recover: exit', code, error)
verdict(not is_current or code, 'after one bad sector the standby no longer follows its owner, and has no point to recover from', 'the standby follows its owner')
