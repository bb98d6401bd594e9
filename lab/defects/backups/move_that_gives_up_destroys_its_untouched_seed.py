"""A disk is to move back to a host that has its stale copy. That host has just lost power, and still counts as up. The owner's host then dies for good.
`failover` tells the operator to recover from the other host once that is back. Meanwhile the move gives up, here after 15 s in place of ten minutes.

The stale copy was given away as the move's seed, was never touched, and is the disk's last copy. Its host deletes it as it boots, with no order and no alert.
With `control`, that host returns before the move gives up."""
from pathlib import Path

from rigs.oncall_rig import *

cluster('ash birch cedar')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB); tw('move start db --to birch --wait'); time.sleep(1)
down('ash'); move = tw(f'move start db --to ash --give-up {"10m" if CONTROL else "15s"}')['id']; time.sleep(1)
down('birch'); erase('birch'); known_down('ash', 'birch')
say('failover --host birch --wait')
until(lambda: tw(f'move show {move}')['state'] == 'failed', 25, .5)
up('ash'); hosts_up('ash'); time.sleep(5); say('alerts'); say('disk recover db --as db-2 --from ash')
left = [letters(Path(path).read_bytes()) for host in agents for path in images(host)]
verdict('AAAA' not in left, f'the guest had flushed AAAA, which ash had. The images that are left have {left}', f'the images that are left have {left}')
