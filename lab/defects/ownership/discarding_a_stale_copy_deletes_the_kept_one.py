"""ash has two copies of a disk: one that a forced start has kept, which alone has some flushed writes, and the stale copy that a move has left. The operator wants the stale copy's space,
looks at `disk show` as the runbook says, sees both, and gives `disk discard-copy`, which takes a stale copy first. That copy has just expired, as it also does when its host is full.
So the command deletes the kept copy instead, and answers just the same.

Right: a command that may mean a stale copy does not delete a kept one. With `control`, the stale copy is still there."""
from rigs.oncall_rig import *

cluster('ash birch cedar', '--keep-stale', '1h' if CONTROL else '5s')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB); tw('standby add db --to cedar'); current('db'); time.sleep(2)
down('cedar', 'stop'); put('db', b'B' * MIB); down('ash', 'stop')
kept, = images('ash'); os.rename(kept, kept + '.away'); up('ash'); up('cedar')
assert until(lambda: run('disk force-start db --use cedar').returncode == 0, 30, 1)
down('ash', 'stop'); os.rename(kept + '.away', kept); up('ash')
assert until(lambda: any(kind == 'copy_kept' for kind, *_ in alerts()), 20, .2)
tw('move start db --to ash --wait'); tw('move start db --to birch --wait')
say('disk show db'); assert len(images('ash')) == 2
if not CONTROL: note(until(lambda: len(images('ash')) == 1, 15, .1))
say('disk discard-copy db --host ash'); time.sleep(3); say('disk show db')
verdict(not os.path.exists(kept), 'the command that was to free the stale copy has deleted the kept one', 'the kept copy is still there')
