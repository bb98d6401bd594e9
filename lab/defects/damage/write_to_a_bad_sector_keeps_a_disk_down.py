"""One sector of an image can be neither read nor written. A guest overwrites just that sector and flushes, while a backup gives the disk a log.
The agent restarts. Its recovery must move the block off the bad sector, and serve the disk with that write.

With `control` the sector can still be read."""
from rigs.checksum_rig import *

AT, data = MIB, bytearray(random.randbytes(8 * MIB))
hosts('ash', 'ash'); ash = H['ash']; tw('disk create db --size 8M --host ash'); put('db', data)
tw('backup begin db --name monday'); tw('backup end db --name monday'); time.sleep(3)
place = ash.drive.place(path('db', 'ash'), AT)
ash.drive['bad_start'], ash.drive['bad_end'], ash.drive['unreadable'] = place, place + 512, 0 if IS_CONTROL else place
data[AT:AT + 512] = b'N' * 512; put('db', b'N' * 512, AT)
time.sleep(1); ash.kill(); ash.boot()
found = read_disk(ash, 'follow/db', 30); say(run('alerts').said[:500], log('ash')[-700:])
assert found in (None, data)
verdict(not found, 'the whole disk stays down for one bad sector', 'the disk is served, with the flushed write')
