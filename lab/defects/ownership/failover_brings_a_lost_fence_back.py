"""A `disk attach --force` has reached only the sync standby when the registry is restored. That standby reaches its owner but no controller, so
an operator waives it, and the old guest stays the writer. The owner dies before the standby is heard. When the standby takes the disk, it enforces
the fence that everyone else has forgotten. With the argument `control`, there is no `disk attach --force`."""
import os, sys
from rigs.loopback import *
begin('ash', 'birch', 'cedar', 'dogwood')
tw('disk create db --size 16M --host ash'); protect('db', 'cedar', '--sync')
attach('birch'); backup = back_up()

relays['ash'].cut()
if 'control' not in sys.argv:
    lost = spawn([BIN, *'disk attach db --host dogwood --force'.split()], 'attach'); time.sleep(2); lost.kill()
relays['cedar'].cut(); restore(backup); lose_what_is_held(relays['ash']); start_controller()
hosts_up('ash', 'birch', 'dogwood'); assert until(lambda: run('host waive cedar').returncode == 0, 30, 0.5); time.sleep(8)
guest = connect('birch', attach('birch')); assert show()['writer'] == 'birch' and writes(guest, OLD, wait=30)

kill('ash'); lose_what_is_held(relays['cedar']); hosts_up('cedar')
assert until(lambda: run('standby promote db').returncode == 0, 20, 1); time.sleep(2)
is_guest_served = writes(guest, NEW)
state = f'the attached guest on birch can write: {is_guest_served}; the writer is on {show()["writer"]}'
verdict(not is_guest_served, 'nobody has fenced anything since the restore, and after a failover ' + state, state)
