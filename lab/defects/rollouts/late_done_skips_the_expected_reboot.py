"""A rollout has `--expect-reboot`. An orchestrator takes ash, installs packages, arranges a reboot for later, and runs `rollout done`. The packages took longer
than `--host-timeout`, so ash had been marked as failed. `rollout done` now calls it done and uncordons it although it has not rebooted. Its disk comes back, and the reboot hits it.
Right: ash is not done, and gets no disk, until it has rebooted. With `control` the packages are installed within the timeout."""
from rigs.fleet_rig import *

for name in ('ash', 'birch'): add_host(name)
start_controller(); fill('db', 'ash', 4)
rollout = tw(f'rollout start --all --max-out 1 --canary 0 --max-failures 2 --return --expect-reboot --host-timeout {"5m" if IS_CONTROL else "3s"}')['id']
def ready(): return next((it['name'] for it in tw(f'rollout show {rollout}')['hosts'] if it['state'] == 'ready'), None)
first = await_('a host to be ready', ready)
tw(f'rollout take {rollout} --host {first}')
if not IS_CONTROL: await_turn(rollout, first, 'failed'); print(turn(rollout, first)['error'])
say(f'rollout done {rollout} --host {first}')
until(lambda: owner('db') == first, 8)
state = turn(rollout, first)['state']
verdict(state == 'done' or owner('db') == first, f'{first} has never rebooted, but it is {state}, its cordon is {host(first)["cordoned"]}, and db is on {owner("db")}', f'{first} is {state}')
