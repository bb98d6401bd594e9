"""The store knows only the first version of S3's listing, as older gateways do. It says that a page of 1,000 names is truncated, and gives a marker but no token.
The archive has 520 points, and all the data of one disk is missing. `archive list` leaves that disk out, and `archive verify` exits 0.

P260 and archives.md: `verify` names each object that is missing. A refusal of such a store would be right too. With `control`, the store gives tokens."""
from rigs.bucket_rig import *

ash = Host('ash'); start(); s3 = S3(); place = new_archive('s3://vault/prod')
for n in range(26): tw(f'disk create d{n:02} --size 1M')
put(ash, 'd25', os.urandom(65536))
for _ in range(20): tw(f'archive push {place} --all')
s3.has_tokens = IS_CONTROL
listed = run(f'archive list {place} --json'); count = len(json.loads(listed.stdout)) if listed.returncode == 0 else None
for name in [it for it in s3.objects if 'data/' in it and 'd25' in it]: del s3.objects[name]
verified = tell(f'archive verify {place}')
verdict(verified.returncode == 0 or count not in (520, None), f'`list` shows {count} of 520 points, and `verify` exits {verified.returncode} although a disk has lost all its data', 'nothing is passed over in silence')
