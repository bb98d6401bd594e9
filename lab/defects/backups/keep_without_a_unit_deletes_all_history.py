"""An operator wants to keep 7 backups, or 7 days, and types `archive prune --keep 7`. That is read as seven seconds, so every point but the
newest is deleted for good, with exit 0. `archive serve --keep 7` has the same parser. The controller's own `--keep-stale 7` is refused for lacking a unit.

P147: times are accepted as people type them. With `control`, the command says 7d."""
from rigs.archive_rig import *

ash = Host('ash'); start(); place = new_archive(); tw('disk create db --size 8M')
for day in range(5): put(ash, 'db', bytes([day + 1]) * 4096); tw(f'archive push {place} db')
time.sleep(8)
done = run(f'archive prune {place} --keep {"7d" if IS_CONTROL else "7"}'); say('exit', done.returncode, done.said)
left = len(tw(f'archive list {place}'))
verdict(left < 5, f'`--keep 7` has deleted {5 - left} of 5 points that were made in the last minute', 'all points are left')
