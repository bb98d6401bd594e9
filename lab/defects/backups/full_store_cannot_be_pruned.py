"""An archive's directory has five points of 8 MiB each, and its file system is full. `archive prune` should free four of them. It deletes
nothing, because it first writes a marker. So no backup succeeds again until an operator deletes objects by hand.

docs/archives.md: `archive prune` deletes older points. With `control`, 64 KiB are free."""
from rigs.archive_rig import *

ash = Host('ash'); start(); sh(f'mkdir {ROOT}/store.d && mount -t tmpfs -o size=64M none {ROOT}/store.d'); rig.mounts.append(f'{ROOT}/store.d')
place = new_archive('store.d/archive'); tw('disk create db --size 8M')
for _ in range(5): put(ash, 'db', os.urandom(8 * MIB)); tw(f'archive push {place} db')
sh(f'cat /dev/zero > {ROOT}/store.d/other; truncate -s -{65536 if IS_CONTROL else 0} {ROOT}/store.d/other')
put(ash, 'db', os.urandom(8 * MIB)); time.sleep(1)
for line in f'push {place} db', f'prune {place} --keep 1s', f'prune {place} --keep 1s', f'push {place} db':
    done = run(f'archive {line}'); say(line.split()[0], 'exits', done.returncode, done.said)
verdict(done.returncode, f'a full store cannot be pruned, and keeps {len(tw(f"archive list {place}"))} points', 'pruning has made room for the next backup')
