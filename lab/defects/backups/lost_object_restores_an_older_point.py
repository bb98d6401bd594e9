"""A disk is pushed by itself, then joins a VM, is written, and is pushed with that VM. One object of the archive goes missing: the
one under `disks/` that leads from the disk to its VM's points. `archive restore DISK` then exits 0 with the older contents.

P260: a missing object is an error that names it. With `control`, no object is lost."""
from rigs.archive_rig import *

ash = Host('ash'); start(); place = new_archive()
tw('disk create db --size 8M'); put(ash, 'db', b'old.' * 1024); tw(f'archive push {place} --all')
tw('disk set db --vm shop'); put(ash, 'db', b'new.' * 1024); tw(f'archive push {place} --all')
tw('disk delete db --force')
if not IS_CONTROL:
    for it in objects():
        if it.parent.name == 'db' and 'shop' in it.name: say('losing', it.relative_to(ROOT)); it.unlink()
done = run(f'archive restore {place} db'); say('exit', done.returncode, done.said)
found = head(ash, 'db', 4) if done.returncode == 0 else None
verdict(found == b'old.', 'the restore exits 0, names no missing object, and gives an older point than the newest', f'the disk has {found}')
