"""A `disk resize` is in flight when the registry is restored. The standby has grown, and the owner has not. The roll call takes the size
from the owner alone, so the two copies differ in size for good, and the standby never advances again."""
from rigs.loopback import *
begin('ash', 'birch')
tw('disk create db --size 16M --host ash'); protect('db', 'birch'); backup = back_up()
slow = relays['ash']; slow.holds = lambda number, is_towards_server, data: not is_towards_server and b'"size_bytes":33554432,"origin"' in data
lost = spawn([BIN, *'disk resize db --size 32M'.split()], 'resize'); time.sleep(1.5)
lost.kill(); restore(backup)
lose_what_is_held(slow)
start_controller(); hosts_up('ash', 'birch'); assert until(lambda: show()['serving'], 30)
assert writes(connect('ash', 'db'), NEW)
has_caught_up = until(lambda: reads(connect('birch', 'db')) == NEW, 45, 0.5)
verdict(not has_caught_up, f'45 s after the restore the standby is {show()["standby"]["state"]}: {show()["standby"]["error"]}', 'the standby has caught up')
