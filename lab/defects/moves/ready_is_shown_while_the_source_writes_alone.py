"""A held move is shown as `ready` for over two seconds after its source has acknowledged a write that the destination lacks (P20).

The source's host is cut off from both the destination and the controller, and its own guest writes. With `control` it is cut off from the destination alone."""
from rigs.core_rig import *

ash, birch = Host('ash'), Host('birch')
start()
tw('disk create db --size 16M --host ash'); guest = nbd.NBD(); guest.connect_uri(tw('disk attach db --host ash')['nbd_socket_uri']); fill(guest, 8)
id = tw('move start db --to birch --hold')['id']
def is_ready(): return tw(f'move show {id}')['state'] == 'ready'
await_('ready', is_ready); birch.deafen(ash.ip) if IS_CONTROL else sh('ip link set ash nomaster')
guest.pwrite(block := os.urandom(4096), 0); guest.flush(); acknowledged = last = time.time()
while is_ready() and last < acknowledged + 20: last = time.time()
assert not any(file.startswith('birch') for file in holders(block))
verdict(last - acknowledged > 0.5, f'the move was `ready` for {last - acknowledged:.1f} s after a flushed write that only its source has', 'the move was no longer `ready`')
