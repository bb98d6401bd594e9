"""A rollout has `--return`. ash does not come back from its patch and fails. As the runbook says, the operator runs `rollout skip` for it, and resumes the rollout.
Every host has then had its turn, but the rollout runs for ever, and no `blocked_by`, `reason` or alert says why. It also bars any other rollout of those hosts.
Right: it ends, as it does for a host that has failed, or it says what it waits for. With `control` ash is left as failed."""
from rigs.fleet_rig import *

for name in ('ash', 'birch', 'cedar'): add_host(name)
start_controller(); fill('db', 'ash', 4)
rollout = tw('rollout start --no-reboot --host ash --max-out 1 --return --host-timeout 8s')['id']
await_turn(rollout, 'ash', 'ready'); tw(f'rollout take {rollout} --host ash'); power_off('ash')
await_turn(rollout, 'ash', 'failed')
if not IS_CONTROL: tw(f'rollout skip {rollout} --host ash')
tw(f'rollout resume {rollout}')
until(lambda: state_of(rollout) != 'running', 45)
now = tw(f'rollout show {rollout}'); say(f'rollout show {rollout}'); say('alerts')
is_silent = not now['reason'] and not any(it['blocked_by'] for it in now['hosts'])
verdict(now['state'] == 'running' and is_silent, 'the rollout has no host left, but still runs after 45 s, and does not say why', f'the rollout is {now["state"]}')
