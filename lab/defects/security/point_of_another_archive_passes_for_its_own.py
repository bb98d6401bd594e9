"""An operator keeps two archives, `prod` and `test`, with one key, as `archive init` offers. Each has a disk called db. Without the key,
the folders of test's db are copied into prod. Prod then verifies, and restores test's disk as its own newest point.

docs/archives.md: "Whoever can write to it can delete points, but cannot forge one." With `control`, nothing is copied."""
from rigs.archive_rig import *

ash = Host('ash'); start(); prod, test = new_archive('prod'), new_archive('test')
tw('disk create db --size 8M'); put(ash, 'db', b'prod' * 1024); tw(f'archive push {prod} db'); tw('disk delete db --force')
tw('disk create db --size 8M'); put(ash, 'db', b'test' * 1024); tw(f'archive push {test} db'); tw('disk delete db --force')
if not IS_CONTROL: sh(f'cp -r {ROOT}/test/runs {ROOT}/test/data {ROOT}/prod/')
verified, done = run(f'archive verify {prod}'), run(f'archive restore {prod} db'); say(verified.returncode, verified.said); say(done.returncode, done.said)
found = head(ash, 'db', 4) if done.returncode == 0 else None
verdict(found == b'test', 'the archive restores a point that was never pushed to it', f'the disk has {found}')
