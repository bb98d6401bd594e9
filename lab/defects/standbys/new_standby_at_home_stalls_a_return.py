"""A rollout with `--return` has patched ash, and is paused. One of the two disks of a VM that has left ash is given a standby there. The resumed rollout never ends,
and says that ash is down, cordoned or full, although it is none of those.
Right: the VM returns, and the standby goes elsewhere. With `keep` the rollout has --keep-standbys. With `control` the standby is put on another host.
With `swap` the disk has had a standby on birch all along. That is moved to ash, and the VM to birch."""
from rigs.fleet_rig import *

for name in ('ash', 'birch', 'cedar', 'douglas'): add_host(name)
start_controller()
for disk in 'ab': fill(disk, 'ash', 4, '--vm web')
if 'swap' in sys.argv: tw('standby add a --to birch'); await_('the standby', lambda: show('a')['standby']['state'] == 'current')
rollout = tw('rollout start --no-reboot --host ash --max-out 1 --return' + ' --keep-standbys' * ('keep' in sys.argv))['id']
await_turn(rollout, 'ash', 'ready'); tw(f'rollout pause {rollout}'); tw(f'rollout done {rollout} --host ash'); await_turn(rollout, 'ash', 'done')
other = next(name for name in ('birch', 'cedar') if name != owner('a'))
if 'swap' in sys.argv: tw('standby remove a'); tw('vm move web --to birch --wait')
tw(f'standby add a --to {other if IS_CONTROL else "ash"}'); await_('the standby', lambda: show('a')['standby']['state'] == 'current')
tw(f'rollout resume {rollout}'); until(lambda: state_of(rollout) != 'running', 25); say(f'rollout show {rollout}'); say('disk list')
is_home = state_of(rollout) == 'completed' and owner('a') == owner('b') == 'ash' and show('a')['standby']
verdict(not is_home, f'the rollout is {state_of(rollout)}, and the VM is not home with its standby', 'the VM is home')
