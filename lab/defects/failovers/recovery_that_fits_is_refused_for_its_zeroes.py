"""A disk has 8 MiB of data, and its guest writes 48 MiB of zeroes while its move is ready. The source is then lost.

`disk recover --from` the destination is refused for lack of room, although the new disk would take only 8 MiB. With `control`, no zeroes are written."""
from rigs.oncall_rig import *

cluster('ash birch', size='128M')
tw('disk create db --size 56M --host ash'); put('db', b'A' * 8 * MIB)
move = tw('move start db --to birch --hold')['id']
assert until(lambda: tw(f'move show {move}')['state'] == 'ready', 30, .2)
for n in range(1, 1 if CONTROL else 7): put('db', bytes(8 * MIB), n * 8 * MIB)
time.sleep(4); down('ash'); known_down('ash')
done = say('disk recover db --as db-2 --from birch')
verdict(done.returncode or contents('db-2') != b'A' * 8 * MIB + bytes(48 * MIB), f'the disk was not recovered: {done.stdout}', 'the disk was recovered')
