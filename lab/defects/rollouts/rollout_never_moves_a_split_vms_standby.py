"""A disk on cedar, whose standby is on ash, joins a VM whose other disk is on ash and has its standby on birch. A rollout then empties birch.
It must get there. With `closed` no other host is left, and the rollout must say so. With `all` it patches every host, and returns.
In `control` the disk stays out of that VM."""
from rigs.fleet_rig import *

for name in ('ash', 'birch', 'cedar', 'damson'):
    add_host(name)
start_controller()
fill('root', 'ash', 2, '--vm web')
fill('data', 'cedar', 2, '--vm other')
tw('standby add root --to birch --sync')
tw('standby add data --to ash --sync')
for disk in ('root', 'data'):
    await_('the standby', lambda disk=disk: show(disk)['standby']['can_promote'])
if not IS_CONTROL:
    tw('disk set data --vm web')
if 'closed' in sys.argv:
    tw('host cordon damson')
    said = say('rollout start --host birch --max-out 1 --no-reboot --dry-run').said
    verdict('owns one of its disks' not in said, 'the rollout gives no reason', 'the rollout says why it cannot go on')
rollout = tw('rollout start --max-out 1 --no-reboot ' + ('--all --return' if 'all' in sys.argv else '--host birch'))['id']


def has_completed() -> bool:
    for it in tw(f'rollout show {rollout}')['hosts']:
        if it['state'] == 'ready':
            run(f'rollout take {rollout} --host {it["name"]}')
            run(f'rollout done {rollout} --host {it["name"]}')
    return state_of(rollout) == 'completed'


is_completed = until(has_completed, 40)
say(f'rollout show {rollout}')
verdict(not is_completed, 'the rollout does not end', 'the rollout has ended')
