#!/usr/bin/python3 -B
"""A disk is moved from ash to birch, and birch dies with its drive. Straight afterwards a thick disk is made on ash, which fits only in the stale copy's space.
birch still counts as up, so the stale copy is deleted, although it is all that is left of its disk.
Right: it stays, and `disk recover` makes a disk of it. With `control` the new disk is asked for only once birch is shown as down."""
from rigs.cluster import (
    IS_CONTROL,
    MIB,
    agent,
    await_,
    connect,
    create,
    run,
    start,
    tw,
    verdict,
)

agent('ash', size='200M'); birch = agent('birch', size='200M')
start(); create('db', 'ash', 60); data = connect('db').pread(MIB, 30 * MIB)
tw('move start db --to birch --wait')
def host(name): return next(it for it in tw('host list') if it['name'] == name)
await_('the stale copy to be counted', lambda: host('ash')['space']['reclaimable_bytes'] >= 60 * MIB)
birch.kill(); birch.wait()
if IS_CONTROL: await_('birch to be down', lambda: not host('birch')['up'])
print(run('disk create new --host ash --size 150M --thick').said)
await_('birch to be down', lambda: not host('birch')['up'])
recovery = run('disk recover db --as found --from ash')
verdict(recovery.returncode or connect('found').pread(MIB, 30 * MIB) != data, f'the last copy of db has given way: {recovery.said}', 'the stale copy was recovered')
