"""The source of a move dies for good when the move is `ready`. The disk has no standby, so the destination is its only copy, and has every flushed write.

No alert names that copy, `failover` says to restore a backup, and `disk recover` says that no host has a copy, even with `--from`, and also once the
move has given up. An operator who believes that deletes the disk, to restore a backup under its name. That destroys the copy.
Had the operator run `host remove` first, the same copy would have been kept, announced and recoverable.

It would be right to let `disk recover --from` read it, with its warning, or at least to keep it when the disk is deleted while its owner is down.
With `control`, the host is removed first."""
from pathlib import Path

from rigs.oncall_rig import *

cluster('ash birch cedar')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB)
move = tw('move start db --to birch --hold --give-up 8s')['id']
assert until(lambda: tw(f'move show {move}')['state'] == 'ready', 30, .1)
put('db', b'B' * 2 * MIB); time.sleep(3)
down('ash'); known_down('ash')
assert until(lambda: tw(f'move show {move}')['state'] == 'failed', 40, .2)
on_birch = lambda: [letters(Path(path).read_bytes()) for path in images('birch')]
assert on_birch() == ['BBAA'], on_birch()
if CONTROL: say('host remove ash'); time.sleep(4)
say('alerts'); say('failover --host ash --wait')
recovery = say('disk recover db --as db-2 --from birch')
if recovery.returncode == 0: verdict(letters(contents('db-2')) != 'BBAA', 'the recovered disk is wrong', 'the disk was recovered from the destination')
say('disk delete db'); time.sleep(3); say('alerts')
verdict('BBAA' not in on_birch(), f'birch had every flushed write. `disk recover` said "{recovery.stdout.strip()}", and `disk delete` destroyed that copy', 'the copy is kept')
