"""One sector of a lone disk's image cannot be read, and the disk moves. The seven other sectors of that block are sound, and must arrive.

With `control` the bad sector lies in the next block."""
from rigs.checksum_rig import *

AT, data = MIB, random.randbytes(8 * MIB)
hosts('ash birch', 'ash'); ash = H['ash']; tw('disk create db --size 8M --host ash'); put('db', data); time.sleep(3)
ash.drive['unreadable'] = ash.drive.place(path('db', 'ash'), AT + 4096 * IS_CONTROL)
sh(f'dd if={path("db", "ash")} of=/dev/null iflag=direct bs=512 skip={AT // 512 + 1} count=7')
before = get('db', 3584, AT + 512)
tw('move start db --to birch --wait')
after = get('db', 3584, AT + 512); say('readable before the move:', bool(before), 'and after it:', bool(after))
verdict(after != data[AT + 512:AT + 4096], 'seven flushed sectors that the drive could read were given up as lost', 'the sound sectors have arrived')
