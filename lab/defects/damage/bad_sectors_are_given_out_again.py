"""Four adjacent blocks of an image on XFS cannot be written, and the guest has flushed a write to them by way of the commit log.

Recovery moves one block after another, which frees their places. XFS gives those to the next block that is moved, or to the next small file.
Each try frees them and gets the same places again, so the copy is never opened.
A number chooses another count of blocks, and `ext4` that file system. With `control` the blocks are sound. Works with the release binary."""
from rigs import drive, rig; import sys, time
from rigs.drive import connect, flush, read, write
OLD, NEW, FUA = 1, 2, drive.nbd.CMD_FLAG_FUA
count = next((int(it) for it in sys.argv[1:] if it.isdigit()), 4)
ash = drive.Drive('ash', kind='ext4' if 'ext4' in sys.argv else 'xfs')
rig.start()
rig.tw('disk create db --size 16M --host ash')
h = rig.conn('birch', 'follow/db'); h.pwrite(bytes([OLD]) * (4 << 20), 0); h.flush()
rig.tw('standby add db --to birch'); rig.current('db'); drive.sh(f'sync -f {ash.dir}')
for block in range(200, 220): assert write(h, OLD, block, flags=FUA)  # This opens the commit log.
at = ash.place(rig.image('ash'), 10 * 4096)
if 'control' not in sys.argv: ash['bad_start'], ash['bad_end'] = at, at + count * 4096
h.pwrite(bytes([NEW]) * (count * 4096), 10 * 4096, FUA); time.sleep(1)
rig.agents['ash']['p'].kill(); rig.agents['ash']['p'].wait(); rig.agent('ash')

def works(): return (h := connect('birch', 'follow/db', 2)) and all(read(h, 10 + it, 2) == NEW for it in range(count)) and write(h, NEW, 900, 2) and flush(h, 2)
is_served = rig.until(works, 40, 1)
drive.verdict(not is_served, f'{count} bad blocks keep the disk down; alerts: {drive.alerts()}', f'the disk is served; the drive refused {ash["hits"]} writes')
