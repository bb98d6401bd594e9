"""A block of an image has wrongly become a hole, as after a repair of its file system. The checksums know, and a backup's read fails.
But if the guest overwrites that block while the backup is open, the old block is saved as a hole without a check. The backup then reads
zeroes that the disk never held, and `backup end` exits 0. In `control` the guest does not write."""
from rigs.flip_rig import *

cluster('ash')
filled('db'); settle('db', 'ash')
sh(f'fallocate --punch-hole --offset {MIB} --length 4096 {image_of("db", "ash")}')
backup = nbd.NBD(); backup.connect_uri(tw('backup begin db --name monday')['disks'][0]['uri'])
if not CONTROL: put('db', b'n' * 4096, MIB); time.sleep(1)
found = within(30, lambda: backup.pread(4096, MIB)); ended = say('backup end db --name monday')
is_wrong = isinstance(found, (bytes, bytearray)) and found != DATA[MIB:MIB + 4096]
verdict(is_wrong, f'the backup has read wrong data with no error, and `backup end` exits {ended.returncode}', 'the backup got the block, or an error')
