"""The registry is backed up while a rollout's host is ready. That host is patched, and the registry is then restored. The rollout must have
ended, must refuse to be resumed, and must hand no host out again. With `control`, the backup is taken after the patch."""
from rigs.fleet_rig import *

add_host('ash'); add_host('birch'); start_controller()
rollout = tw('rollout start --host ash --host birch --max-out 1 --no-reboot')['id']
await_('a ready host', lambda: any(turn(rollout, it)['state'] == 'ready' for it in hosts))
first = next(it for it in hosts if turn(rollout, it)['state'] == 'ready')
if not IS_CONTROL: tw(f'registry backup {ROOT}/backup.json')
tw(f'rollout take {rollout} --host {first}'); tw(f'rollout done {rollout} --host {first}'); await_turn(rollout, first, 'done')
if IS_CONTROL: tw(f'registry backup {ROOT}/backup.json')
power_off('controller'); sh(f'rm -r {ROOT}/registry/store'); tw(f'registry restore {ROOT}/backup.json --store {ROOT}/registry/store')
power_on('controller'); await_hosts()
is_resumed = run(f'rollout resume {rollout}').returncode == 0
taken = until(lambda: [it for it in hosts if run(f'rollout take {rollout} --host {it}').returncode == 0], 10)
state = tw(f'rollout show {rollout}')['state']
verdict(is_resumed or taken or state != 'cancelled', f'the restored rollout is {state}, and has handed out {taken}', f'{first} was handed out once')
