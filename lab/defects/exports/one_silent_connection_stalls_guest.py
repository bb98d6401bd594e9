"""docs/scale.md has a guest's write of 8.5 s with no known cause. A guest's requests are forwarded to the owner over one TCP connection.
If that connection alone goes silent, as TCP does when it backs off at a full queue, the forwarding host waits 8 s, rounded up to its
next check, before it dials again. The owner and the controllers are healthy, and a new connection would be served at once."""
from rigs.controllers import *
from rigs.relay import Relay
controller()
relay = Relay(IP, 7500); agent('ash', '--advertise', relay.address); agent('birch'); hosts_up('ash', 'birch')
tw('disk create db --size 16M --host ash')
guest = conn('birch', 'follow/db'); guest.pwrite(b'x' * 4096, 0)
existing = relay.count
relay.holds = lambda number, is_towards_server, data: number < existing
began = time.time(); guest.pwrite(b'y' * 4096, 0); seconds = time.time() - began
verdict(seconds > 4, f"one silent connection stalled a guest's write for {seconds:.1f} s", f'the write took {seconds:.1f} s')
