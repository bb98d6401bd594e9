"""A guest that no rollout can migrate is connected on ash, and `host list` counts it. The dry run of a rollout lists nothing as blocked, promises a few seconds, and exits 0.
The real rollout then waits for that guest for ever.
Right: the dry run names ash as blocked, or exits 1. With `control` the guest has disconnected."""
from rigs.fleet_rig import *

for name in ('ash', 'birch', 'cedar'): add_host(name)
start_controller(); fill('db', 'ash', 4); guest = connect('db'); time.sleep(2)
await_('a report of the guest', lambda: host('ash')['guests'] == 1)
if IS_CONTROL: guest.shutdown(); await_('the guest to go', lambda: host('ash')['guests'] == 0)
dry = run('rollout start --all --max-out 2 --patch-time 1s --dry-run --json'); plan = json.loads(dry.stdout)
real = run('rollout start --all --max-out 2 --no-reboot --exec true', 20); say(f'rollout show {tw("rollout list")[0]["id"]}')
has_passed = dry.returncode == 0 and not any(it['blocked_by'] for it in plan['hosts'])
verdict(has_passed and real.returncode, f'the dry run exits 0 with nothing blocked and {plan["seconds_left"]} s to go, but the rollout cannot end', f'the dry run exits {dry.returncode}, and the rollout {real.returncode}')
