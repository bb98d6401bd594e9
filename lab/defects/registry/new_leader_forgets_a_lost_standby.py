"""A restart of the leading controller ends the critical alert `standby_lost` for a whole `--replace-standby-after`, which is 15 minutes by default.

birch is dead, and no host can take its standby. `standby_lost` fires, and so does the rule `TidewaterDataAtRisk`. The leader is restarted in good order.
Both end although nothing was mended, and Alertmanager sends "resolved" to its webhook. The delay is 100 s here.
Right: the alert goes on. The control restarts the other controller."""
from rigs.watch_rig import *

for name in ('ash', 'birch'): host(name)
control_plane('--alertmanager http://127.0.0.1:9093 --replace-standby-after 100s'); monitors()
tw('disk create db --size 16M --host ash'); protect('db', 'birch'); guest = Writer('db', 'ash'); off('birch')
ALERT = 'standby_lost/db/birch'
time.sleep(95); await_('the alert', lambda: ALERT in pushed() and 'TidewaterDataAtRisk/standby_lost' in rules_firing())
victim = next(name for name in PORTS if (name == leader()) != IS_CONTROL); off(victim, signal.SIGTERM); on(victim); time.sleep(94)
told = [status for _, status, labels in pages if key(labels) == ALERT]
say('alerts:', alerts(), 'rules:', rules_firing())
verdict(ALERT not in alerts(), f'94 s after the restart birch is still dead, and standby_lost is gone. The webhook was told {told}', f'the webhook was told {told}')
