"""The store loses one chunk of a disk's first backup. Every later push exits 0, and makes a point that needs that chunk. Nothing can be restored, although the disk is sound and could be read again.
archives.md gives a remedy, but only to an operator who has run `archive verify`, which the service never does.

P260: every point restores by itself. A push that fails, or that sends the data again, would be right. With `control`, nothing is lost."""
from rigs.bucket_rig import *

ash = Host('ash'); start(); s3 = S3(); place = new_archive('s3://vault/prod'); tw('disk create db --size 16M')
data = os.urandom(8 * MIB); put(ash, 'db', data); tw(f'archive push {place} db')
if not IS_CONTROL: del s3.objects[max(s3.objects, key=lambda it: len(s3.objects[it]))]
exits = []
for day in range(3): data = bytes([day + 1]) * 4096 + data[4096:]; put(ash, 'db', data[:4096]); exits.append(tell(f'archive push {place} db').returncode)
is_restored = not tell(f'archive restore {place} db --as back').returncode and get(ash, 'back', len(data)) == data
verdict(exits[-1] == 0 and not is_restored, f'three later pushes exit {exits}, and the newest point cannot be restored', 'the last push has failed, or its point restores')
