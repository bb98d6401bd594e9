"""The shipped rules page for every standby that a rollout with `--keep-standbys` keeps through its host's reboot.

rollouts.md says that a host which is down for its patch raises no alert, and `tidewater alerts` has none. But `tidewater_standby_lag_seconds` includes the excused standby, so `TidewaterStandbyLag` fires.
Right: both ways to be paged agree. The control leaves `--keep-standbys` out."""
from rigs.watch_rig import *

for name in ('ash', 'birch', 'cedar'): host(name)
control_plane(); monitors()
tw('disk create db --size 16M --host ash'); protect('db', 'birch'); guest = Writer('db', 'ash')
rollout = tw('rollout start --no-reboot --host birch --max-out 1' + ('' if IS_CONTROL else ' --keep-standbys'))['id']
await_('the turn of birch', lambda: run(f'rollout take {rollout} --host birch').returncode == 0)
off('birch', signal.SIGTERM); time.sleep(20)
verdict(rules_firing() and not alerts(), f'{rules_firing()} fires while birch is down for its patch, and `tidewater alerts` is empty', f'alerts {alerts()}, rules {rules_firing()}')
