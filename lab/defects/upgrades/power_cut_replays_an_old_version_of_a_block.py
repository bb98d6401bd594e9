"""A guest rewrites one block and flushes, again and again, on a disk with a standby. The owner loses power during a flush.
The block must then be no older than the last flush that was confirmed.

It ends with the CRC32C of its rest, as ext4's extent blocks do, so all its versions have the same CRC32C. In a torn frame of the log,
what the ring held there one turn earlier passes for the new data, and is replayed.

With `control` the block has no such end."""
import struct

from rigs.checksum_rig import *


def shift(value):
    for _ in range(8): value = value >> 1 ^ 0x82F63B78 * (value & 1)
    return value
TABLE, AT = [shift(byte) for byte in range(256)], MIB
def version(number):
    body, crc = struct.pack('<Q', number).ljust(4092, b'\0'), 0xFFFFFFFF
    for byte in body: crc = crc >> 8 ^ TABLE[(crc ^ byte) & 255]
    return body + struct.pack('<I', number if IS_CONTROL else crc)
def commit(h, number):
    try: wait_for(h, h.aio_pwrite(version(number), AT), 0.5); wait_for(h, h.aio_flush(), 0.5); return True
    except (nbd.Error, TimeoutError): return False

hosts('ash birch', 'ash'); ash, flushed, found = H['ash'], 0, 0
tw('disk create db --size 8M --host ash'); tw('standby add db --to birch' + ' --sync' * ('sync' in sys.argv))
for _ in range(20):
    h = guest('db'); await_('the standby', lambda: show('db')['standby']['state'] == 'current')
    ash.drive['pid'], ash.drive['keep_percent'] = ash.p.pid, 35
    ash.drive['cut_at_flush'] = ash.drive['flushes'] + 200
    while commit(h, flushed + 1): flushed += 1
    ash.power_off(); ash.boot()
    found = struct.unpack_from('<Q', read_disk(ash, 'follow/db'), AT)[0]; say('flushed', flushed, 'found', found)
    if found < flushed: break
say(alerts())
verdict(found < flushed, f'version {flushed} was flushed, and a power cut has brought version {found} back', 'no flushed write was lost')
