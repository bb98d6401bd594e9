"""A service backs a disk up every 30 s, and has done so for over two periods. Just after one of its backups, another program takes four backups
of that disk, as an hourly job would beside a daily archive. `backup_overdue` fires at once, and the service lets half a period pass before it acts.

P263 and P87: the alert fires once the last backup is two periods old, and only while that holds. With `control`, the other program takes three."""
from rigs.archive_rig import *

ash = Host('ash'); start(); place = new_archive(); tw('disk create db --size 8M'); put(ash, 'db', b'data' * 1024)
begin(f'archive serve {place} --all --every 30s --keep 1d')
await_('three points', lambda: len(tw(f'archive list {place}')) == 3, 100); pushed = time.time(); time.sleep(0.5)
assert 'backup_overdue' not in alerts()
for hour in range(3 if IS_CONTROL else 4):
    tw(f'backup begin db --name hour{hour}' + f' --since hour{hour - 1}' * bool(hour)); tw(f'backup end db --name hour{hour}')
fires = until(lambda: 'backup_overdue' in alerts(), 12); age = time.time() - pushed
if fires: say(run('alerts').said); until(lambda: 'backup_overdue' not in alerts(), 40); say(f'it ends when that point is {time.time() - pushed:.0f} s old')
verdict(fires, f'backup_overdue fires for a disk whose last point is {age:.0f} s old, with a period of 30 s', 'no alert fires')
