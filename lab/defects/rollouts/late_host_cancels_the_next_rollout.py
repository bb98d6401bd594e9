"""The registry is backed up during a rollout, which then patches ash. The site goes down, the registry is restored, and a new rollout is started for
birch, as the cancelled one advises. Only then does ash boot. It remembers a patch that the registry has forgotten.
Right: the new rollout, of which nothing has been forgotten, goes on."""

from rigs.fleet_rig import *

add_host('ash'); add_host('birch'); start_controller()
first = tw('rollout start --no-reboot --all --max-out 1')['id']
patched = await_('a ready host', lambda: [it for it in hosts if turn(first, it)['state'] == 'ready'])[0]; other, = set(hosts) - {patched}
tw(f'registry backup {ROOT}/backup.json'); tw(f'rollout take {first} --host {patched}'); tw(f'rollout done {first} --host {patched}')
await_turn(first, other, 'ready'); power_off(patched); power_off('controller')
sh(f'rm -r {ROOT}/registry/store'); tw(f'registry restore {ROOT}/backup.json --store {ROOT}/registry/store'); power_on('controller')
second = tw(f'rollout start --no-reboot --host {other} --max-out 1')['id']
power_on(patched); await_hosts()
until(lambda: run(f'rollout take {second} --host {other}').returncode == 0, 20); run(f'rollout done {second} --host {other}')
until(lambda: state_of(second) != 'running', 20)
verdict(state_of(second) != 'completed', f'the new rollout is {state_of(second)}', 'the new rollout has completed')
