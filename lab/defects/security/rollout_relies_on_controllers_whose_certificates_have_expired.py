"""Three controllers run under TLS. `certificate_expiry` watches only the leader's certificate, so only that was renewed, and the other two have expired. No alert fires.
The leader still probes them over connections from before, so they count as working, and a rollout hands the leader's host out. While that is down, no operator and no agent can reach a controller.

Right: a controller that accepts no new connection does not count, as a revoked one does not. The story shortens the year to 15 s. With `control`, nothing expires."""
from rigs.tls_rig import *

if not IS_CONTROL:
    for name in ('birch', 'cedar'): sh(f'{BIN} tls issue ca --role controller --name {name} --out tls-controller-{name} --valid-for 15s')
start_followers(); time.sleep(20); say('alerts')
rollout = tw('rollout start --no-reboot --host ash --max-out 1')['id']
is_taken = until(lambda: run(f'rollout take {rollout} --host ash').returncode == 0, 15); say(f'rollout show {rollout}')
if not is_taken: verdict(False, '', 'ash is not handed out')
machine_off('ash'); time.sleep(10)
code = say('disk create new --size 1M --host douglas', 60).returncode
verdict(code, f'the rollout has handed out the last controller that works. `disk create` exits {code}', 'another controller has taken over')
