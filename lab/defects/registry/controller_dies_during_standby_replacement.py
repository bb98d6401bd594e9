"""birch holds the sync standby of db, and is evacuated. The controller makes the replacement the standby, and dies once the owner has
heard of that, before the owner has claimed the next epoch. (A relay holds that claim back, to make the moment last.) Every host is
alive and reachable, and both the old and the new standby are current. But the owner has ended its stream to the old standby and
still makes its guest wait for it, so the guest hangs until a controller returns. Guests should run on with every controller down."""
from rigs.controllers import *
controller()
relay = HttpRelay()
agent('ash', '--controller', relay.address); agent('birch'); agent('cedar'); hosts_up('ash', 'birch', 'cedar')
tw('disk create db --size 16M --host ash'); tw('standby add db --to birch --sync'); current('db')
guest = conn('ash', 'follow/db'); guest.pwrite(b'x' * 4096, 0, nbd.CMD_FLAG_FUA)
relay.on_request = lambda line: 'hold' if line.endswith(('/swap', '/claims')) else None
tw('evacuate --host birch')
until(lambda: disk('db')['standby']['host'] == 'cedar', 20); time.sleep(0.3)
kill(controllers[0]); time.sleep(1)
began, cookie = time.time(), guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(4096)), 0, flags=nbd.CMD_FLAG_FUA)
def is_answered(): guest.poll(50); return guest.aio_command_completed(cookie)
was_answered = until(is_answered, 40)
relay.on_request = lambda line: None; controller()
if not was_answered: until(is_answered, 30); print(f'the write was answered after {time.time() - began:.1f} s, once the controller was back')
verdict(not was_answered, "with only the controller dead, a guest's write got no answer for 40 s", 'the guest kept running')
