"""A `disk attach --force` is in flight when the registry is restored. The standby has stored its fence and the owner has not, so the
command never exits 0. The standby's agent is down during the roll call, so the restored registry shows the old guest as the writer,
and that guest runs on. When the standby is promoted, it enforces the fence that everyone else has forgotten.
With the argument `control`, there is no `disk attach --force`."""
from rigs.loopback import *
begin('ash', 'birch', 'cedar', 'dogwood')
tw('disk create db --size 16M --host ash'); protect('db', 'cedar')
attach('birch'); backup = back_up()

slow = relays['ash']; slow.cut()
if 'control' not in sys.argv:
    lost = spawn([BIN, *'disk attach db --host dogwood --force'.split()], 'attach'); time.sleep(2); lost.kill()
kill('cedar'); restore(backup); lose_what_is_held(slow); start_controller()
hosts_up('ash', 'birch', 'dogwood'); assert until(lambda: show()['serving'], 60); assert until(lambda: run('disk attach db --host birch').returncode == 0, 60)
start_agent('cedar'); hosts_up('cedar'); current('db'); time.sleep(3)

# The operator looks, and goes on from whatever the registry now says.
host = show()['writer']; guest = connect(host, attach(host)); assert writes(guest, OLD)
tw('standby promote db'); time.sleep(2)
is_guest_served, is_plain_served = writes(guest, NEW), writes(connect('ash', 'follow/db'), OTHER)
state = f'the attached guest on {host} can write: {is_guest_served}; a plain export can write: {is_plain_served}; the writer is on {show()["writer"]}'
verdict(is_plain_served or not is_guest_served, 'nobody has fenced anything since the restore, and after a promotion ' + state, state)
