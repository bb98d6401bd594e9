"""New disks are placed on the canary while it soaks, because its patch has left it the emptiest host (rollouts.md and `--soak`: a wave takes no VM while it soaks; P154).

Eight hosts have a disk each. The canary is emptied and patched, and soaks for ten minutes. Six disks are then made without --host. With `control` the canary has not been reported as done."""
from rigs.core_rig import *

for name in ['ash', 'birch', 'cedar', 'elm', 'fir', 'gum', 'hazel', 'ivy']: Host(name, size='200M')
start()
for name, host in H.items(): tw(f'disk create on-{name} --size 40M --host {name}'); h = host.connect(f'on-{name}'); fill(h, 40); h.shutdown()
id = tw('rollout start --all --max-out 1 --no-reboot --soak 10m')['id']
def hosts(state): return [host['name'] for host in tw(f'rollout show {id}')['hosts'] if host['state'] == state]
canary = await_('the canary', lambda: hosts('ready'))[0]; tw(f'rollout take {id} --host {canary}')
if not IS_CONTROL: tw(f'rollout done {id} --host {canary}'); await_('its return', lambda: hosts('done'))
time.sleep(3); owners = [tw(f'disk create new{n} --size 8M --vm new{n}')['owner'] for n in range(6)]; say(canary, owners, run(f'rollout show {id}').said)
verdict(canary in owners, f'{owners.count(canary)} of 6 new VMs were placed on the canary {canary} while it soaked', 'no new VM was placed on the canary')
