"""During a rollout with `--return`, a disk that has left ash is given to a VM which requires a label that ash lacks. Every host is patched, and the rollout then
tries for ever to send the disk home. It says that it is blocked, and also that it has about 0 s and 0 bytes left.
Right: it ends, or gives no time while it is blocked. With `control` the VM has no such rule."""
from rigs.fleet_rig import *

for name in ('ash', 'birch'): add_host(name)
start_controller(); tw('host set birch --label fast=yes'); fill('db', 'ash', 4); fill('root', 'birch', 4, '--vm web')
if not IS_CONTROL: tw('vm set web --require fast=yes')
rollout = tw('rollout start --no-reboot --host ash --max-out 1 --return')['id']
await_turn(rollout, 'ash', 'ready'); tw('disk set db --vm web'); tw(f'rollout done {rollout} --host ash')
until(lambda: state_of(rollout) != 'running', 20); say(f'rollout show {rollout}'); now = tw(f'rollout show {rollout}')
verdict(now['state'] == 'running' and now['seconds_left'] is not None, f'the rollout has been blocked for 20 s, and says that it has {now["seconds_left"]} s left', f'the rollout is {now["state"]}')
