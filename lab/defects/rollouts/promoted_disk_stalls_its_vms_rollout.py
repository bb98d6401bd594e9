"""One disk of a protected VM has been promoted, so that ash and birch each have one of its owners and one of its standbys. A rollout of one of them finds "no host" for the VM, although two are empty.
Right: the rollout ends. With `keep` it has --keep-standbys, and with `all` it patches every host, one at a time. With `control` no disk was promoted."""
from rigs.fleet_rig import *

for name in ('ash', 'birch', 'cedar', 'douglas'): add_host(name)
start_controller()
for disk in 'ab': fill(disk, 'ash', 4, '--vm web')
tw('vm protect web --to birch --sync')
await_('the standbys', lambda: all((it := show(disk)['standby'])['can_promote'] and it['state'] == 'current' for disk in 'ab'))
if not IS_CONTROL: tw('standby promote a'); time.sleep(1)
flags = ('--all' if 'all' in sys.argv else '--host ash') + ' --keep-standbys' * ('keep' in sys.argv)
code = run(f'rollout start {flags} --max-out 1 --no-reboot --exec true', 45).returncode
say(f'rollout show {tw("rollout list")[0]["id"]}'); say('disk list')
verdict(code, 'the rollout has stalled', 'the rollout has completed')
