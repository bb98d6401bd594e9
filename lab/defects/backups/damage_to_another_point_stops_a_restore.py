"""A disk is pushed with its VM, leaves that VM, and is pushed by itself. One bit then changes in the VM's old point, of which the
disk's newest point needs nothing. That newest point can no longer be restored, with or without `--at`.

P260: every point restores by itself. With `control`, no bit changes."""
from rigs.archive_rig import *

ash = Host('ash'); start(); place = new_archive()
tw('disk create db --size 8M --vm shop'); put(ash, 'db', b'old.' * 1024); tw(f'archive push {place} --all')
old = [it for it in objects() if it.suffix == '.point']
tw('disk set db --no-vm'); put(ash, 'db', b'new.' * 1024); at = tw(f'archive push {place} --all')['points'][0]['at']
tw('disk delete db --force')
if not IS_CONTROL:
    data = bytearray(old[0].read_bytes()); data[40] ^= 1; old[0].write_bytes(data)
for flags in '', f'--at {at}':
    done = run(f'archive restore {place} db {flags}'); say('exit', done.returncode, done.said)
    if done.returncode == 0: break
verdict(done.returncode or head(ash, 'db', 4) != b'new.', 'a whole point cannot be restored, because an older and unrelated one is damaged', 'the newest point is restored')
