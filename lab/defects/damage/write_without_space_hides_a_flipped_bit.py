"""A drive has flipped a bit in a flushed block, and is then filled by another program. A guest's write covers a hole and that block, and gets ENOSPC.
The block must read as its old data or its new data, or give an error. With `control` that write is left out."""
from rigs.checksum_rig import *

hosts('ash', 'ash'); ash = H['ash']; tw('disk create db --size 8M --host ash')
AT, old, new = 2 * MIB - 4096, random.randbytes(4096), random.randbytes(MIB)
put('db', old, AT); put('db', old, 0); rot('db', 'ash', AT); h = guest('db'); ash.drive.fill()
if not IS_CONTROL:
    try: h.pwrite(new, MIB)
    except nbd.Error as error: say(error)
    else: raise AssertionError('the write found space')
verdict(get('db', 4096, AT) not in (None, old, new[-4096:]), f'the guest reads the flipped bit with no error, and the alerts are {alerts()}', 'the guest read no damage')
