"""The last MiB of a held move's destination has rotted, and the move has a low limit. `disk verify` has those blocks sent again.
It must not call the copies equal before they have arrived."""
import os

from rigs import drive, rig

MIB = 1 << 20
rig.start()
rig.tw('disk create db --size 2M --host ash')
data, guest = os.urandom(2 * MIB), rig.conn('ash', 'db')
guest.pwrite(data, 0)
guest.flush()
rig.tw('move start db --to birch --hold --limit 500KB')
assert rig.until(lambda: rig.tw('move list')[0]['state'] == 'ready')
assert rig.tw('disk verify db')['equal']
with open(rig.image('birch'), 'r+b', buffering=0) as image:
    os.pwrite(image.fileno(), os.urandom(MIB), MIB)
    os.fsync(image.fileno())
    result = rig.tw('disk verify db')
    is_sound = image.read() == data
drive.verdict(not is_sound, f'the copy is still rotten after {result}', 'the copy was mended before the answer')
