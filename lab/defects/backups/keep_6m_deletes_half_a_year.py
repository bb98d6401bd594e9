"""An operator wants half a year of backups, and types `--keep 6m`, which means that in other backup tools. It is read as six minutes, and every point but the newest is deleted for good.
`6M` is refused because it could be either, and `6mo`, `6 months` and `1y` are refused too, so `6m` is the first such spelling that the command takes.

P147: times are accepted as people type them. Refusing it, or asking for `min`, would be right. With `control`, the command says 180d."""
from rigs.bucket_rig import *

ash = Host('ash'); start(); place = new_archive(); tw('disk create db --size 8M')
for days in (90, 30, 7, 1, 0): put(ash, 'db', bytes([days + 1]) * 4096); assert not tell(f'archive push {place} db', **clock(f'-{days}d')).returncode
tell(f'archive prune {place} --keep {"180d" if IS_CONTROL else "6m"}'); left = len(tw(f'archive list {place}'))
verdict(left < 5, f'`--keep 6m` has deleted {5 - left} of 5 points of the last three months', 'all points are left')
