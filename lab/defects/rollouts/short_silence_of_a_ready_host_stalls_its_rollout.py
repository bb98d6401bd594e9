"""An orchestrator polls a rollout for hosts that are `ready`. The ready host is silent for a few seconds, before anybody has taken it, and then works again.
It is shown as `down` from then on, which is documented as "taken to be patched, and not back". It is never ready again, nothing says why the rollout waits, and at --host-timeout it has "failed" and the rollout halts.

Right: a host that nobody has taken, and that is back in the same boot, is offered again. With `control`, it is never silent."""
from rigs.oncall_rig import *

cluster('ash birch cedar')
rollout = tw('rollout start --all --max-out 1 --host-timeout 25s --expect-reboot')['id']
def ready(): return next((it['name'] for it in tw(f'rollout show {rollout}')['hosts'] if it['state'] == 'ready'), None)
assert until(ready); first = ready()
if not CONTROL: agents[first]['p'].send_signal(signal.SIGSTOP)
time.sleep(8); agents[first]['p'].send_signal(signal.SIGCONT); hosts_up(first)
is_offered = until(ready, 30, .5); say(f'rollout show {rollout}'); say('alerts')
verdict(not is_offered, f'{first} is up and nobody has taken it, but it was never ready again, and the rollout is {tw(f"rollout show {rollout}")["state"]}', f'{first} is ready')
