"""One disk of a protected VM has been promoted. A rollout with `--keep-standbys` brings the VM's disks together on a third host, which leaves its standbys on two hosts.
The rollout then neither moves those standbys nor lets them stay, so both hosts are `draining` with only "it keeps the standby of ...", and the VM gets no common point.
Right: the rollout ends, or its dry run says that it cannot. With `control` no disk was promoted. With `mend`, standbys are replaced after 10 s instead of 15 minutes."""
from rigs.fleet_rig import *

for name in ('ash', 'birch', 'cedar', 'douglas'): add_host(name)
start_controller('--replace-standby-after 10s' if 'mend' in sys.argv else '')
for disk in 'ab': fill(disk, 'ash', 4, '--vm web')
tw('vm protect web --to birch --sync')
await_('the standbys', lambda: all((it := show(disk)['standby'])['can_promote'] and it['state'] == 'current' for disk in 'ab'))
if not IS_CONTROL: tw('standby promote a'); time.sleep(1)
dry = run('rollout start --all --max-out 2 --keep-standbys --dry-run').returncode
real = run('rollout start --all --max-out 2 --keep-standbys --no-reboot --exec true', 30).returncode
say(f'rollout show {tw("rollout list")[0]["id"]}'); say('disk list')
verdict(real and not dry, 'the dry run exits 0, but the rollout has stalled', f'the dry run exits {dry}, and the rollout {real}')
