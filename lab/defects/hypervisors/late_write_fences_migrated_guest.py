"""The disk is on cedar, and its VM migrates from ash to birch. ash's agent dies with one forwarded write on the network, and the
VM migrates all the same, which journal/migration.md says that it can. The VM reads on birch, and the dead agent's write then arrives.
The migrated VM, which is the only one, must go on, and that write must not land after the handover. With `control`, the write
arrives before the handover."""
from rigs.relayed import *
peer = Relay(IP, 7500)
start_controller(); agent('cedar', '--advertise', peer.address); agent('ash'); agent('birch'); hosts_up('ash', 'birch', 'cedar')
tw('disk create db --size 16M --host cedar')
source = conn('ash', tw('disk attach db --host ash')['nbd_export']); assert finish(source, send(source, 1), 10)
destination = conn('birch', tw('disk attach db --host birch --successor')['nbd_export']); destination.pread(512, 0)
held = threading.Event()
peer.holds = lambda number, is_towards_server, data: b'\7' * 256 in data and not held.set()
send(source, 7, 1); source.poll(100); assert held.wait(10); kill('ash')
if 'control' in sys.argv: peer.release()
time.sleep(1); timer = threading.Timer(1, peer.release); timer.start()
tw('disk handover db --to birch'); before = destination.pread(4096, 4096); timer.join(); time.sleep(1)
if destination.pread(4096, 4096) != before: verdict(True, "the dead agent's write landed after the migrated VM had read that block", '')
answer = finish(destination, send(destination, 7, 1), 30)
verdict(not answer, f'the migrated VM cannot write; fenced: {tw("disk show db").get("fenced")}; alerts {alerts()}', 'the migrated VM writes')
