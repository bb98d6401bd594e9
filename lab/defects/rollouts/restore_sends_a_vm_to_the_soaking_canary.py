"""A canary soaks, and so is to take only what an operator sends there by name (docs/rollouts.md). A VM of two disks is restored without `--host`.

The controller's choice for the first disk has no room for the second. `archive restore` then picks another host by itself, and names that to the
controller. It passes over cordoned hosts, but not soaking ones, and the canary is the emptiest. With `control`, all hosts have room."""
from rigs.night_rig import *

for name in 'ash', 'birch', 'cedar': add_machine(name, '400M' if name == 'ash' else '300M' if IS_CONTROL else '100M', options='--reserve 8M')
start_controller(); place = f'file://{ROOT}/archive --key {ROOT}/key'; tw(f'archive init {place}')
for disk in 'boot', 'data': fill(disk, 'ash', 56, '--vm shop')
tw(f'archive push {place} --vm shop')
for disk in 'boot', 'data': tw(f'disk delete {disk} --force')
fill('small', 'cedar', 4)
rollout = tw('rollout start --host ash,cedar --max-out 1 --no-reboot --soak 1h')['id']
await_turn(rollout, 'ash', 'ready', 20)
tw(f'rollout take {rollout} --host ash'); tw(f'rollout done {rollout} --host ash'); await_turn(rollout, 'ash', 'done'); time.sleep(3)
restored = say(f'archive restore {place} --vm shop', 60); say(f'rollout show {rollout}')
verdict(restored.returncode == 0 and owner('boot') == 'ash', 'the VM is restored onto the soaking canary, which nobody has named', 'the canary has no disk')
