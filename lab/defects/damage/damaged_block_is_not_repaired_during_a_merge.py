"""A guest has written 1.1 GiB all over a disk of 2 TiB, and rests for a few seconds. It then reads a block in which its owner's drive has flipped a bit.
The sync standby is current and has that block, but the repair waits for the merging of checksums into their table, and the read fails after 10 s.
Right: the read gets the standby's block (docs/protection.md#checksums). A very fast machine may merge in under 10 s. With `control` the guest does not rest."""
from rigs.table_rig import *

Host('ash', 'xfs', '4T'); Host('birch', 'xfs', '4T'); start(); tw('disk create big --size 2T --host ash'); tw('standby add big --to birch --sync'); current('big')
reader, DATA = connect('big'), os.urandom(4096); reader.pwrite(DATA, 0); reader.flush()
rest(scatter('big', 'ash')); assert until(lambda: show('big')['standby']['can_promote'])
with open(next(it['path'] for it in show('big')['copies'] if it['role'] == 'owner'), 'r+b') as image: image.write(bytes([DATA[0] ^ 1])); image.flush(); os.fsync(image.fileno())
began, failures = time.time(), 0
while time.time() < began + 300:
    try: assert reader.pread(4096, 0) == DATA; break
    except nbd.Error as error: failures += 1; say(error, '; the standby is', show('big')['standby']['state'])
verdict(failures, f'{failures} reads failed in {time.time() - began:.1f} s, although a current sync standby had the block', f'the block was repaired in {time.time() - began:.1f} s')
