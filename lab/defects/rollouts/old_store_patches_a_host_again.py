"""The store is copied while a rollout runs. A host is then patched, and the store is put back, as from a snapshot of its file system. The rollout
has never stopped, so nothing shows that the store has gone back, and it hands that host out again.
Right: the rollout ends. With `control`, the controller only restarts, and the rollout must go on."""

from rigs.cluster import *


def stop(): started[-1].kill(); started[-1].wait()
def having(what): return [it['name'] for it in tw(f'rollout show {rollout}')['hosts'] if it['state'] == what]
agent('ash', size='100M'); agent('birch', size='100M'); start()
rollout = tw('rollout start --no-reboot --all --max-out 1')['id']; first = await_('a ready host', lambda: having('ready'))[0]
stop(); sh('cp -a store old'); start()
await_('its turn', lambda: run(f'rollout take {rollout} --host {first}').returncode == 0); tw(f'rollout done {rollout} --host {first}')
second = await_('the next host', lambda: having('ready'))[0]
stop()
if not IS_CONTROL: sh('rm -r store && mv old store')
start()
taken = until(lambda: [it for it in (first, second) if run(f'rollout take {rollout} --host {it}').returncode == 0], 10)
verdict(taken != ([second] if IS_CONTROL else []), f'{first} was patched, and the rollout has handed out {taken}', f'it has handed out {taken}')
