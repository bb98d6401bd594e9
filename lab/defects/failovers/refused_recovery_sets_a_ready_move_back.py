"""The source of a ready move is down, and the operator tries `disk recover --from` its destination. That exits 1, because there is no room for a second copy.

Exit 1 means that nothing has changed. But the destination has been retired and kept. When the source returns, the move starts from nothing, and never fits.
With `control`, no recovery is tried."""
from rigs.oncall_rig import *

cluster('ash birch', size='128M')
tw('disk create db --size 56M --host ash')
for n in range(7): put('db', b'A' * 8 * MIB, n * 8 * MIB)
move = tw('move start db --to birch --hold')['id']
def is_ready(): return tw(f'move show {move}')['state'] == 'ready'
assert until(is_ready, 30, .2)
time.sleep(2); down('ash'); known_down('ash')
if not CONTROL and say('disk recover db --as db-2 --from birch').returncode != 1: verdict(False, '', 'the recovery did not exit 1')
up('ash'); hosts_up('ash'); time.sleep(3); is_back = until(is_ready, 15, .5); say('alerts'); say('move list')
verdict(not is_back, f'after exit 1 the move cannot get ready again, and the disk has {copies("db")}', 'the move is ready again')
