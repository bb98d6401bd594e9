"""An owner's drive flips a bit, and the guest then overwrites just that sector and flushes. Its sync standby is sound throughout.
Both images now hold the right block, and the guest must be able to read it.

With `control` the guest overwrites the next sector instead."""
from rigs.checksum_rig import *

AT, NEW = MIB, b'N' * 512
hosts('ash birch', 'ash'); data = bytearray(make('db'))
rot('db', 'ash', AT + 100)
at = AT + 512 * IS_CONTROL; put('db', NEW, at); data[at:at + 512] = NEW
found = until(lambda: get('db', 4096, AT), 25)
say('images with the right block:', [it for it in H if Path(path('db', it)).read_bytes() == data], copies('db'), run('alerts').said[:500])
assert found in (None, data[AT:AT + 4096])
verdict(not found, 'reads of the block keep failing, although the owner and its sync standby both hold it as it should be', 'the guest read the right block')
