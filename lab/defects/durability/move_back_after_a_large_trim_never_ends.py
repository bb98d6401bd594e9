"""A disk of 2 TiB holds 260 MiB in 66,000 pieces. It is moved away, its guest trims all of it as `mkfs` does, and it is moved back. There is no fault.
The move has nothing to send. But its destination reads 2 TiB of holes in order to keep them, with three syncs for every 8 MiB (P107, P181).

    control   the disk has 65,000 pieces"""
from rigs.core_rig import *

ash, birch = Host('ash', size='1500M'), Host('birch', size='1500M')
start()
GIB = 1 << 30
tw('disk create db --size 2T --host ash')
guest = ash.connect('follow/db')
SIZE, block = guest.get_size(), nbd.Buffer.from_bytearray(bytearray(b'x' * 4096))
for piece in range(65_000 if IS_CONTROL else 66_000):
    guest.aio_pwrite(block, piece * 8192, completion=lambda _: 1)
    while guest.aio_in_flight() > 32:
        guest.poll(100)
while guest.aio_in_flight():
    guest.poll(100)
guest.pwrite(b'x' * 4096, SIZE - MIB)
guest.flush()
tw('move start db --to birch --wait')
for at in range(0, SIZE, 2 * GIB):
    guest.trim(min(2 * GIB, SIZE - at), at)
guest.flush()
began, move = time.time(), tw('move start db --to ash')['id']
has_ended = until(lambda: tw(f'move show {move}')['state'] == 'completed', 60, 0.5)
say(run(f'move show {move}').said)
listed = sh(f'cat {ash.dir}/copies/*/replaced-stale.txt | tail -1').split()
verdict(not has_ended, f'a move of an empty disk has not ended after 60 s. Its destination has kept {int(listed[0]) // GIB if listed else 0} of {SIZE // GIB} GiB of holes. Alerts: {alerts()}',
        f'the move took {time.time() - began:.1f} s')
