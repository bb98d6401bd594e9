"""After either agent's crash, a move sends its disk's snapshot again from the beginning (P24: a move goes on from where it was).

A disk of 120 MiB has a snapshot with as many old blocks. The destination's agent is killed once 220 of those 240 MiB have been sent. With `source` the source's is.
With `control` the disk has the same 240 MiB as data, and no snapshot."""
from rigs.core_rig import *

ash, birch = Host('ash'), Host('birch')
start()
def write(mib): h = ash.connect('db'); fill(h, mib); h.shutdown()
def sent(): return json.loads(sh('ip -j -s link show ash'))[0]['stats64']['rx']['bytes'] // MIB
tw('disk create db --size 256M --host ash'); write(240 if IS_CONTROL else 120)
if not IS_CONTROL: tw('snapshot create db --name monday'); write(120)
before = sent(); id = tw('move start db --to birch --limit 15MB')['id']
await_('most of the move', lambda: sent() - before > 220, 120); victim = ash if 'source' in sys.argv else birch
assert tw(f'move show {id}')['state'] != 'completed'; victim.kill(); victim.boot(); tw(f'move show {id} --wait', 120); again = sent() - before - 240
verdict(again > 60, f'the crash of {victim.name} cost {again} MiB, of the 100 MiB of the snapshot that had arrived', f'the crash cost {again} MiB')
