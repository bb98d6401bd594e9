"""A drive flips a bit in a flushed block of a lone disk, and then fails one sync without losing anything. Its file system is replayed, and its host stays up.
The guest must get an error for that block. With `control` no sync fails."""
from rigs.checksum_rig import *

hosts('ash', 'ash', replays=True); ash = H['ash']; tw('disk create db --size 8M --host ash')
data = random.randbytes(8 * MIB); put('db', data); rot('db', 'ash', MIB)
h = guest('db'); h.pwrite(data[:4096], 0); time.sleep(3)
sh(f'sync -f {ash.dir}')  # A flush of ext4's journal that failed would leave it read-only.
h.pwrite(data[:4096], 0); ash.drive['keep_percent'] = 100; ash.drive['failing_flushes'] = int(not IS_CONTROL)
try: h.flush()
except nbd.Error as error: say(error)
time.sleep(3); ash.units.settle(); Path(f'{ash.dir}/writable').touch(); assert get('db', 4096, 0) == data[:4096], 'the disk has not come back'
verdict(get('db', 4096, MIB) not in (None, data[MIB:MIB + 4096]), f'the guest reads the flipped bit with no error, and the alerts are {alerts()}', 'the guest read no damage')
