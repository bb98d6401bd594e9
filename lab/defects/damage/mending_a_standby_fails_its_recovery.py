"""A standby's drive has flipped bits, and the owner is sound. `disk recover` reads a damaged block, so the owner sends that block again.

The standby's snapshot tries to save the block before it is replaced, and is given up with "Invalid or incomplete multibyte or wide
character". So each try fails, and mends only what it has read. The control flips no bit."""
from rigs.checksum_rig import *

hosts('ash birch', 'birch'); data = make('db'); time.sleep(8)
for offset in () if IS_CONTROL else (MIB, 7 * MIB): flip(H['birch'], path('db', 'birch'), offset)
errors = []
while len(errors) < 3 and (done := do('disk recover db --as db-2')).returncode: errors.append(done.said); time.sleep(3)
if not done.returncode: assert read_disk(H['birch'], 'follow/db-2') == data
verdict(errors, f'beside a sound owner, the recovery failed {len(errors)} times: {errors[:1]}', 'the disk is recovered')
