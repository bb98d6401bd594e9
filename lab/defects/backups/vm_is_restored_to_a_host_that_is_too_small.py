"""A VM with a small boot disk and a large data disk is restored without `--host`. The host is chosen for the first disk alone. The second
does not fit there, so the restore exits 1, every time, although another host has room for both.

P260: every point restores into any cluster. With `control`, the large disk's name sorts first."""
from rigs.archive_rig import *

ash, birch = Host('ash', '--reserve 8M', size='900M'), Host('birch', '--reserve 8M', size='120M'); start(); place = new_archive()
large = 'a-data' if IS_CONTROL else 'data'
tw('disk create other --size 200M --host ash'); put(ash, 'other', b'x' * (200 * MIB))
tw('disk create boot --size 8M --vm shop --host ash'); put(ash, 'boot', b'boot' * 1024)
tw(f'disk create {large} --size 150M --vm shop --host ash'); put(ash, large, b'y' * (150 * MIB))
tw(f'archive push {place} --vm shop')
for it in 'boot', large: tw(f'disk delete {it} --force')
for _ in range(3):
    time.sleep(3); done = run(f'archive restore {place} --vm shop'); say('exit', done.returncode, done.said)
    if not done.returncode: break
else: say('with --host ash:', run(f'archive restore {place} --vm shop --host ash').said)
verdict(done.returncode, 'the VM is refused three times for lack of room, although a host has room for it', 'the VM is restored')
