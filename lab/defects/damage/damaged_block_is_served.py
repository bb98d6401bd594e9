"""A drive flips one bit of a flushed block, while the disk's other copy is sound. The guest must read the right block, or get an error.

- `owner`: the owner is damaged, and has a sync standby.
- `held`: the destination of a held move is damaged, and the move is then completed.

With `control` no bit flips."""
import os
import sys

import nbd
from rigs import cluster as c

SOUND, AT, IS_HELD = os.urandom(4096), c.MIB, 'held' in sys.argv
c.agent('ash')
c.agent('birch')
c.start()
c.create('db', 'ash', 4)
guest = c.connect('db')
guest.pwrite(SOUND, AT)
guest.flush()
guest.shutdown()
if IS_HELD:
    move = c.tw('move start db --to birch --hold')['id']
    c.await_('the copy', lambda: c.tw(f'move show {move}')['state'] == 'ready')
else:
    c.protect('db', 'birch')

path = next(it['path'] for it in c.show('db')['copies'] if it['host'] == ('birch' if IS_HELD else 'ash'))
with open(path, 'r+b', buffering=0) as file:
    c.await_('the block to reach its image', lambda: os.pread(file.fileno(), 4096, AT) == SOUND)
    os.pwrite(file.fileno(), bytes([SOUND[0] ^ (not c.IS_CONTROL)]), AT)
    os.fsync(file)
if IS_HELD:
    c.run(f'move complete {move} --wait')
try:
    is_wrong = c.connect('db').pread(4096, AT) != SOUND
except nbd.Error:
    is_wrong = False
c.verdict(is_wrong, 'the guest read the damaged block, with no error', 'the guest read no damage')
