"""Against ransomware, the pushing machine has a key that may read, list and write, but not delete. Another machine is to prune. Each push then makes a sound point,
exits 1 without saying so, and makes the cluster forget that backup, so that the next push sends the whole disk again.

P84: exit 1 means failed, and a failure says what it has changed. A push that is refused before it stores a point would be right too. With `control`, the key may delete."""
from rigs.bucket_rig import *

ash = Host('ash'); start(); s3 = S3(); place = new_archive('s3://vault/prod'); tw('disk create db --size 16M'); put(ash, 'db', os.urandom(16 * MIB))
if not IS_CONTROL: s3.instead = lambda verb, *_: (403, error('AccessDenied', 'This key may not delete.')) if verb == 'DELETE' else None
exits = []
for day in range(3): put(ash, 'db', bytes([day + 1]) * 4096); exits.append(tell(f'archive push {place} db').returncode)
points, stored = len(tw(f'archive list {place}')), sum(map(len, s3.objects.values())) // MIB
verdict(points != exits.count(0) or (points and stored > 24), f'the pushes exit {exits}, but have made {points} points, which take {stored} MiB for a disk of 16 MiB', f'the exits {exits} agree with the {points} points')
