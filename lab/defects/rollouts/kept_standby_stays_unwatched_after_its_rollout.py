"""A standby that `--keep-standbys` kept raises no alert for an hour after its host is done, however far it falls behind.

birch is the canary. Its patch closes the agents' port in its firewall. It reports to the controllers, so it is `done`, and the rollout completes.
The sync standby there gets no write, and cannot be promoted. `tidewater alerts` and Alertmanager have nothing, and `status` says "Alerts 0".
With the argument `wipe` the reboot has lost the standby's files too. Not even the rules for Prometheus fire then.
Right: once its host is back, a standby that fails or has lost its point raises its alert, or the host is not done. The control's patch breaks nothing.
With the argument `plain` the same fault happens with no rollout, and the alerts fire."""
from rigs.watch_rig import *

for name in ('ash', 'birch', 'cedar'): host(name)
control_plane(); monitors()
tw('disk create db --size 16M --host ash'); protect('db', 'birch'); guest = Writer('db', 'ash')
rollout = 'plain' not in sys.argv and tw('rollout start --no-reboot --host birch --keep-standbys --max-out 1')['id']
if rollout: await_('the turn of birch', lambda: run(f'rollout take {rollout} --host birch').returncode == 0)
off('birch', signal.SIGTERM)
if not IS_CONTROL: sh('nft add table inet t && nft add chain inet t c "{ type filter hook input priority 0; }" && nft add rule inet t c tcp dport 7502 drop')
if 'wipe' in sys.argv: sh('rm -r birch/data/copies/*')
time.sleep(3); on('birch'); time.sleep(3)
if rollout: run(f'rollout done {rollout} --host birch')
time.sleep(70)
state, standby = rollout and tw(f'rollout show {rollout}')['state'], show('db')['standby']
say('rollout:', state, 'standby:', standby); say('alerts:', alerts(), 'Alertmanager:', pushed(), 'rules:', rules_firing())
verdict(state == 'completed' and standby['state'] != 'current' and not alerts(),
        f'70 s after the rollout completed, the standby is {standby["state"]}, lags by {standby["lag_seconds"]} s and has the error "{standby["error"]}", and no alert fires',
        f'the rollout is {state}, the standby is {standby["state"]}, and the alerts are {alerts()}')
