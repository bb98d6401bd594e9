"""An orchestrator has seen a host `ready`, and has begun to patch it without `rollout take`, which is optional. The patch is slow, so the operator gives `rollout skip`.
A host that was taken would be cordoned, and `rollout cancel` keeps even a ready one closed. This one is opened at once, and the rollout itself moves a disk there. The patch then reboots it.

Right: a skipped host whose patch may have begun is cordoned. With `control`, the orchestrator has given `rollout take`."""
from rigs.oncall_rig import *

cluster('ash birch cedar')
for name in agents: tw(f'disk create db-{name} --size 4M --host {name}'); put(f'db-{name}', b'A' * 4 * MIB)
time.sleep(2); rollout = tw('rollout start --all --max-out 1 --expect-reboot')['id']
def ready(): return next((it['name'] for it in tw(f'rollout show {rollout}')['hosts'] if it['state'] == 'ready'), None)
assert until(ready); first = ready()
if CONTROL: tw(f'rollout take {rollout} --host {first}')
say(f'rollout skip {rollout} --host {first}'); assert until(ready); say('disk list')
there = [it['name'] for it in tw('disk list') if it['owner'] == first]
verdict(there, f'the rollout has moved {there} to {first}, which may be about to reboot', f'{first} has no disk')
