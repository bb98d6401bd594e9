"""No host has room for the large disk of `ash`, but `birch` would once its small disk had gone to `cedar`. A rollout of `ash` must find that way.
With `control`, the operator makes that move first."""
from fleet_rig import *

for name in 'ash', 'birch', 'cedar': add_host(name, '200M', options='--reserve 1M')
start_controller(); fill('large', 'ash', 110); fill('small', 'birch', 70); fill('other', 'cedar', 70)
if IS_CONTROL:
    tw('move start small --to cedar --wait'); await_('the move', lambda: owner('small') == 'cedar')
started = say('rollout start --host ash --no-reboot --json')
if started.returncode: verdict(True, 'the rollout was refused, although one move would have made room', '')
rollout = json.loads(started.stdout)['id']
is_ready = until(lambda: turn(rollout, 'ash')['state'] == 'ready', 20); say(f'rollout show {rollout}')
verdict(not is_ready, 'the rollout waits for room, which one move would have made', 'ash was emptied')
