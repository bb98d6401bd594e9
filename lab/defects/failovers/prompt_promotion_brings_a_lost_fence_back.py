"""A `disk attach --force` has reached only the standby when the registry is restored, and the standby's agent is down during the roll call. The
old guest stays the writer. An operator promotes the standby as soon as it is back, before a roll call has had it replaced. It then enforces the
fence that everyone else has forgotten. With the argument `control`, there is no `disk attach --force`."""
import os, sys
from rigs.loopback import *
begin('ash', 'birch', 'cedar', 'dogwood')
tw('disk create db --size 16M --host ash'); protect('db', 'cedar')
attach('birch'); backup = back_up()

slow = relays['ash']; slow.cut()
if 'control' not in sys.argv:
    lost = spawn([BIN, *'disk attach db --host dogwood --force'.split()], 'attach'); time.sleep(2); lost.kill()
kill('cedar'); restore(backup); lose_what_is_held(slow); start_controller()
hosts_up('ash', 'birch', 'dogwood'); assert until(lambda: show()['serving'], 60); assert until(lambda: run('disk attach db --host birch').returncode == 0, 60)
guest = connect('birch', attach('birch')); assert show()['writer'] == 'birch' and writes(guest, OLD, wait=30)

start_agent('cedar')
assert until(lambda: run('standby promote db').returncode == 0, 60, 0.01); time.sleep(2)
is_guest_served = writes(guest, NEW)
state = f'the attached guest on birch can write: {is_guest_served}; the writer is on {show()["writer"]}'
verdict(not is_guest_served, 'nobody has fenced anything since the restore, and after a promotion ' + state, state)
