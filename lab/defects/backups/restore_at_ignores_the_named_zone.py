"""A disk is pushed, is ruined an hour later, and is pushed again. An operator in New York restores it to a time between the two, as a log from Berlin gives it: `--at "DAY TIME[Europe/Berlin]"`.
The zone is accepted and dropped, so the time is taken as New York's, and the restore exits 0 with the ruined contents.

P147: times are accepted as people type them. A refusal would be right too. With `control`, the time has an offset in place of the zone."""
import datetime
import zoneinfo

from rigs.bucket_rig import *

ash = Host('ash'); start(); place = new_archive(); tw('disk create db --size 8M')
put(ash, 'db', b'good' * 1024); assert not tell(f'archive push {place} db', **clock('-1h')).returncode
put(ash, 'db', b'bad.' * 1024); tw(f'archive push {place} db')
at = datetime.datetime.fromtimestamp(time.time() - 1800, zoneinfo.ZoneInfo('Europe/Berlin')).isoformat(timespec='minutes')
done = tell(f'archive restore {place} db --as back --at {at if IS_CONTROL else at[:16] + "[Europe/Berlin]"}', TZ='America/New_York')
found = get(ash, 'back', 4) if done.returncode == 0 else None
verdict(found == b'bad.', 'the restore exits 0 with a point that is later than the time that was asked for', f'the disk has {found}')
