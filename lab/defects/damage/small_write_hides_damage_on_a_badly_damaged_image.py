"""20 MiB of an image are damaged, and a guest's reads of all of them fail. It then writes one sector there. The rest of that block must still fail.

With `control` only 4 MiB are damaged, which the list of damaged blocks has room for."""
from rigs.checksum_rig import *

AT, FIRST, data = 18 * MIB, 16 * IS_CONTROL, random.randbytes(32 * MIB)
hosts('ash', 'ash'); tw('disk create db --size 32M --host ash'); put('db', data); time.sleep(5)
sh(f'dd if=/dev/urandom of={path("db", "ash")} bs=1M seek={FIRST} count={20 - FIRST} conv=notrunc oflag=direct')
assert all(get('db', MIB, n * MIB) is None for n in range(FIRST, 20))
put('db', b'N' * 512, AT)
verdict(get('db', 3584, AT + 512), 'the guest read damaged sectors with no error, although its earlier read of them had failed', 'reads of the damaged sectors still fail')
