"""A service backs a disk up every 20 s. It is stopped with SIGTERM while the store is slow to take the second point, so only the first
exists. The cluster counts the second all the same, so `backup_overdue` stays silent for a whole period too long.

P263: the alert fires once a disk's last backup is two periods old. With `control`, the service is stopped while it sends a chunk."""
from rigs.archive_rig import *

ash = Host('ash'); start(); s3 = S3(); place = new_archive(url='s3://vault/prod'); tw('disk create db --size 8M'); put(ash, 'db', b'one.' * 1024)
service = begin(f'archive serve {place} --all --every 20s --keep 1d')
await_('a point', lambda: tw(f'archive list {place}')); pushed = time.time(); time.sleep(1); put(ash, 'db', b'two.' * 1024)
held, _ = s3.hold('PUT', '.chunk' if IS_CONTROL else '.point'); assert held.wait(40); service.terminate(); service.wait()
assert len(tw(f'archive list {place}')) == 1
until(lambda: 'backup_overdue' in alerts(), 60); age = time.time() - pushed
verdict(age > 50, f'backup_overdue fires only when the last point is {age:.0f} s old, with a period of 20 s', f'it fires after {age:.0f} s')
