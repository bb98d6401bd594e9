"""A patch kills its host some seconds after that host is `done`. The rollout hands out every other host, and exits 0.

Right: a rollout halts when a host that it has patched goes down, and above all its canary. In the control the patch is sound."""

from rigs.cluster import *

agents = {name: agent(name, size='100M') for name in ('ash', 'birch', 'cedar', 'elm', 'fir')}
start()
rollout = spawn(f'{BIN} rollout start --all --max-out 1 --no-reboot --exec "sleep 5"')
def state(): return tw(f'rollout show {await_("the rollout", lambda: tw("rollout list"))[0]["id"]}')
def having(what): return [it['name'] for it in state()['hosts'] if it['state'] == what]
canary = await_('the canary', lambda: having('done'))[0]
if not IS_CONTROL:
    agents[canary].kill()
    await_('its alert', lambda: any(it['kind'] == 'host_down' for it in tw('alerts')))
waiting = having('waiting')
until(lambda: rollout.poll() is not None, 60)
later, is_dead = [it for it in waiting if it in having('done')], any(it['kind'] == 'host_down' for it in tw('alerts'))
verdict(is_dead and later, f'after `host_down` for the canary {canary}, the rollout patched {", ".join(later)}, ended {state()["state"]} and exited {rollout.poll()}',
        f'the rollout is {state()["state"]}')
