"""A machine whose clock is ten minutes fast, which S3 still accepts, pushes a disk. The disk joins a VM, is written, and is pushed by a machine with the right time.
`archive restore DISK` exits 0 with the older contents, and goes on doing so until a later push passes that time. With a clock that is years fast, that is for good.

P10: no promise rests on a clock. A restore without --at takes the newest point. With `control`, both clocks are right."""
from rigs.bucket_rig import *

ash = Host('ash'); start(); place = new_archive(); tw('disk create db --size 8M')
put(ash, 'db', b'old.' * 1024); assert not tell(f'archive push {place} --all', **clock('+0m' if IS_CONTROL else '+10m')).returncode
tw('disk set db --vm shop'); put(ash, 'db', b'new.' * 1024); tw(f'archive push {place} --all')
done = tell(f'archive restore {place} db --as back'); found = get(ash, 'back', 4) if done.returncode == 0 else None
verdict(found == b'old.', 'the restore exits 0 with the older of two points', f'the disk has {found}')
