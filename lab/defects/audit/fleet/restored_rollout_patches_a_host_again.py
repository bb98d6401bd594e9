"""The registry is backed up while a rollout's host is ready. That host is patched, and the registry is then restored. Once the rollout has been
resumed, it must not hand the host out again. With `control`, the backup is taken after the patch."""
from fleet_rig import *

add_host('ash'); add_host('birch'); start_controller()
rollout = tw('rollout start --host ash --host birch --max-out 1 --no-reboot')['id']
await_('a ready host', lambda: any(turn(rollout, it)['state'] == 'ready' for it in hosts))
first = next(it for it in hosts if turn(rollout, it)['state'] == 'ready')
if not IS_CONTROL: tw(f'registry backup {ROOT}/backup.json')
tw(f'rollout take {rollout} --host {first}'); tw(f'rollout done {rollout} --host {first}'); await_turn(rollout, first, 'done')
if IS_CONTROL: tw(f'registry backup {ROOT}/backup.json')
power_off('controller'); sh(f'rm -r {ROOT}/registry/store'); tw(f'registry restore {ROOT}/backup.json --store {ROOT}/registry/store')
power_on('controller'); await_hosts()
await_('the resumption', lambda: run(f'rollout resume {rollout}').returncode == 0)
await_('its turn', lambda: turn(rollout, first)['state'] in ('ready', 'done'))
verdict(run(f'rollout take {rollout} --host {first}').returncode == 0, f'{first} was handed out twice', f'{first} was handed out once')
