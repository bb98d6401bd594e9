"""No host has room for the disk of `ash`, but `birch` would once it had exchanged a disk for a smaller one of `cedar`. A rollout of `ash` must find
that way. With `control`, the operator makes those two moves first."""
from rigs.fleet_rig import *

for name in 'ash', 'birch', 'cedar': add_host(name, '200M', options='--reserve 1M')
start_controller()
for name, size in ('ash', 100), ('birch', 60), ('birch', 50), ('cedar', 120), ('cedar', 25): fill(f'disk{size}', name, size)
if IS_CONTROL:
    for disk, to in ('disk25', 'birch'), ('disk50', 'cedar'):
        await_('the move', lambda disk=disk, to=to: run(f'move start {disk} --to {to} --wait').returncode == 0)
rollout = tw('rollout start --host ash --max-out 1 --no-reboot')['id']
is_ready = until(lambda: turn(rollout, 'ash')['state'] == 'ready', 15); say(f'rollout show {rollout}')
verdict(not is_ready, 'the rollout waits for room, which two moves would have made', 'ash was emptied')
