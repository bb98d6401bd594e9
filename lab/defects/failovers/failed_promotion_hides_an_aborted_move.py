"""A promotion over a dead owner aborts the disk's move. It then fails, because the standby's host hangs, and exits 1 without a word about that move.

    control   the standby's host does not hang"""
import signal
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar')
tw('disk create db --size 4M --host ash'); put('db', b'1' * 4096)
tw('standby add db --to birch --sync'); current('db')
move = tw('move start db --to cedar --hold')['id']
assert until(lambda: tw(f'move show {move}')['state'] == 'ready', 30, 0.2)
kill('ash'); assert until(lambda: standby('db')['can_promote'] and not show()['serving'], 30, 0.2)
if not CONTROL: agents['birch']['p'].send_signal(signal.SIGSTOP)
answer = run('standby promote db')
assert tw(f'move show {move}')['state'] == 'aborted', answer
state = f'the move is aborted, and `standby promote` exits {answer.returncode}: {answer.stderr.strip()}'
verdict(answer.returncode == 1 and move not in answer.stderr, state, state)
