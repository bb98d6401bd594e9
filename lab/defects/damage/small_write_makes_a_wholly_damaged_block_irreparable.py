"""The owner's drive damages two sectors of one block. The guest then overwrites one of the two, and flushes.
The sync standby has the whole block as it should be, so the owner must get it from there.

With `control` the guest does not write."""
from rigs.checksum_rig import *

hosts('ash birch', 'ash'); wanted = bytearray(make('db')[MIB:MIB + 4096])
rot('db', 'ash', MIB); flip(H['ash'], path('db', 'ash'), MIB + 1024)
if not IS_CONTROL: wanted[:512] = b'n' * 512; put('db', bytes(wanted[:512]), MIB)
await_('the block on the standby', lambda: read_disk(H['birch'], 'db')[MIB:MIB + 4096] == wanted)
found = until(lambda: get('db', 4096, MIB), 25); say(run('alerts').said)
verdict(found != wanted, 'the block stays unreadable, although the sync standby has it', 'the block was repaired')
