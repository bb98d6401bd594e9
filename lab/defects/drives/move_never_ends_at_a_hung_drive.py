"""It was suspected that `move start --wait` neither ends nor gives up while the drive of one of its hosts hangs (P21, P86). This shows that it gives up.

The file system of the source, or with `destination` that of the destination, is frozen before a move with `--give-up 10s` is ordered.
With `control`, it is thawed after 3 s."""
import os, sys
from rigs.hosts import *

ctl = Host('ctl', 'controller', '64M'); ash, birch = (Host(name, size='128M') for name in ('ash', 'birch'))
start_all()
tw('disk create db --size 4M --host ash'); assert ash.write(OLD, export='db', wait=20)
frozen, answers = birch if 'destination' in sys.argv else ash, []
def give():
    try: answers.append(run('move start db --to birch --wait --give-up 10s', 90))
    except sp.TimeoutExpired: pass
sh(f'fsfreeze -f {frozen.dir}')
try:
    command = background(give); command.join(3 if 'control' in sys.argv else None)
    firing, moves = alerts(), tw('move list')
finally: sh(f'fsfreeze -u {frozen.dir}')
command.join()
verdict(not answers, f'after 90 s the command has not ended, while {firing} fire: {moves}', 'the command has ended')
