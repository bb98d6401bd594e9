"""One disk of a protected VM has been promoted. A rollout with `--keep-standbys` empties both of its hosts at once, which leaves its standbys on those two.
No other host can take them, and neither of the two may while it drains. The rollout must end, and the standbys must then get a common point."""
from rigs.fleet_rig import *

for name in ('ash', 'birch', 'cedar'): add_host(name)
start_controller('--replace-standby-after 5s')
for disk in 'ab': fill(disk, 'ash', 4, '--vm web')
tw('vm protect web --to birch --sync')
def are_current() -> bool: return all((it := show(disk)['standby'])['can_promote'] and it['state'] == 'current' for disk in 'ab')
await_('the standbys', are_current)
if not IS_CONTROL: tw('standby promote a'); await_('the promotion', lambda: owner('a') == 'birch')
done = say('rollout start --host ash --host birch --max-out 2 --canary 0 --keep-standbys --no-reboot --exec true', 60)
is_well = done.returncode == 0 and until(are_current, 60); say('disk list'); say('alerts')
verdict(not is_well, f'the rollout exits {done.returncode}, or the standbys stay apart', 'the rollout has ended, and the VM is protected')
