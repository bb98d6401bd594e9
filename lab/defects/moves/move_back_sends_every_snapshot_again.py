"""A move back sends all of a disk's snapshots again, although its old host still has them (P107: a move back sends only changes).

A disk has a snapshot with 80 MiB of old blocks. It moves from ash to birch, 1 MiB is written, and it moves back. With `expired` it is evacuated and
returned instead, after the record of its changes has run out. With `control` the disk has no snapshot."""
from rigs.core_rig import *

ash, birch = Host('ash'), Host('birch', '--record-changes-for 0')
start()
def write(host, mib): h = host.connect('db'); fill(h, mib); h.shutdown()
def sent(): return json.loads(sh('ip -j -s link show birch'))[0]['stats64']['rx']['bytes'] // MIB
tw('disk create db --size 100M --host ash'); write(ash, 80)
if not IS_CONTROL: tw('snapshot create db --name monday')
write(ash, 80); is_return = 'expired' in sys.argv
id = tw('evacuate --host ash --wait' if is_return else 'move start db --to birch --wait')['id']
write(birch, 1); assert ('ash', 'stale') in copies('db'); before = sent()
tw(f'evacuation return {id} --wait' if is_return else 'move start db --to ash --wait'); mib = sent() - before
verdict(mib > 20, f'after 1 MiB of changes, the way back sent {mib} MiB', f'the way back sent {mib} MiB')
