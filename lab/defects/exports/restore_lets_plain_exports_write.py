"""The torture report `PlainWriteWhileAttached`. A `disk attach --force` is in flight when the registry is restored. The standby has
stored its attachment number, and the owner has not, so the command exits 3. The roll call asks only the owner about attachments,
and the restored registry issues that number again, to another host. When the standby later becomes the owner, the two lists
merge into an empty one: every guest is fenced, and the plain exports write. After the restore there is no fault at all."""
from rigs.loopback import *
begin('ash', 'birch', 'cedar', 'dogwood')
tw('disk create db --size 16M --host ash'); protect('db', 'cedar')
attach('birch'); backup = back_up()

slow = relays['ash']; slow.cut()
lost = spawn([BIN, *'disk attach db --host dogwood --force'.split()], 'attach'); time.sleep(1.5)
lost.kill(); restore(backup); lose_what_is_held(slow); start_controller()
hosts_up('ash', 'birch', 'cedar', 'dogwood'); assert until(lambda: show()['serving'], 30); current('db'); time.sleep(2)

# The operator looks, and goes on from whatever the registry now says.
host = show()['writer']; guest = connect(host, attach(host)); assert writes(guest, OLD)
attach('cedar', '--successor')
assert not writes(connect('ash', 'follow/db'), OTHER, 1), 'a plain export writes already'
tw('standby promote db'); time.sleep(2)
is_guest_served, is_plain_served = writes(guest, NEW), writes(connect('ash', 'follow/db'), OTHER)
state = f'the attached guest on {host} can write: {is_guest_served}; a plain export can write: {is_plain_served}; attached: {show()["attached"]}; alerts {alerts()}'
verdict(is_plain_served or not is_guest_served, 'nobody detached or fenced anything, and after a promotion ' + state, state)
