"""The disk is attached to birch after a backup of the registry. The registry is restored while the owner ash is silent, and ash is waived, so
the record is provisional. `disk attach --host cedar` is accepted on that record, although it exits 3, and issues the number that birch already
has. When ash returns, the two lists are merged. With `control`, nobody attaches the disk meanwhile."""
from rigs.loopback import *
begin('ash', 'birch', 'cedar')
tw('disk create db --size 16M --host ash'); backup = back_up()
guest = connect('birch', attach('birch')); assert writes(guest, OLD) and not writes(connect('ash', 'follow/db'), OTHER)
relays['ash'].cut(); restore(backup); lose_what_is_held(relays['ash']); relays['ash'].cut(); start_controller()
assert until(lambda: 'disk_waiting' in alerts(), 30); tw('host waive ash'); time.sleep(2)
if 'control' not in sys.argv:
    attached = run('disk attach db --host cedar'); print('attach: exit', attached.returncode, attached.stderr.strip())
lose_what_is_held(relays['ash']); hosts_up('ash'); assert until(lambda: show()['serving'], 30); time.sleep(3)
is_served, is_open = writes(guest, NEW), writes(connect('ash', 'follow/db'), OTHER)
state = f'attached to {show()["attached"]}; the running guest can write: {is_served}; a plain export can write: {is_open}; alerts {alerts()}'
verdict(is_open or not is_served, state, state)
