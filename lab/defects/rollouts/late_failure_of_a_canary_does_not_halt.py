"""A canary dies after its soak, and the rollout goes on to patch the other hosts (P156, and `--max-failures`: "A canary's failure always halts it").

The rollout allows one failure. Its canary is patched and soaks, the second host is patched, and the canary's agent then dies.
With `control` the canary dies during its soak, which halts the rollout."""
from rigs.core_rig import *

for name in 'ash', 'birch', 'cedar', 'elm': Host(name)
start()
id = tw(f'rollout start --all --max-out 1 --max-failures 1 --no-reboot --soak {30 if IS_CONTROL else 2}s --allow-controller-outage')['id']
def hosts(state): return [host['name'] for host in tw(f'rollout show {id}')['hosts'] if host['state'] == state]
def patch():
    name = await_('a ready host', lambda: hosts('ready'))[0]; tw(f'rollout take {id} --host {name}'); tw(f'rollout done {id} --host {name}')
    await_('its return', lambda: name in hosts('done')); return name
canary = patch()
if not IS_CONTROL: patch()
H[canary].kill(); await_('the failure', lambda: canary in hosts('failed'))
ready = until(lambda: hosts('ready'), 10); taken = ready and run(f'rollout take {id} --host {ready[0]}').returncode == 0; state = tw(f'rollout show {id}')['state']
say(run(f'rollout show {id}').said, alerts())
verdict(taken or state != 'halted', f'the canary {canary} has failed, but the rollout is {state}' + f', and has handed {ready} out' * bool(taken), 'the failed canary has halted the rollout')
