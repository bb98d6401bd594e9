"""The shipped rules for Prometheus stay silent while `standby_lag` fires for a protected VM.

A VM of two disks is protected, and the standby of one disk is promoted. Its standbys then have no common point, and `tidewater alerts` says so.
No rule covers the kind `standby_lag`, and `tidewater_standby_lag_seconds` leaves such standbys out. So an operator who is paged by the rules hears nothing.
Right: some rule fires whenever `standby_lag` does. The control kills the standbys' agent instead, which gives a lag that is measured."""
from rigs.watch_rig import *

for name in ('ash', 'birch', 'cedar'): host(name)
control_plane(''); monitors()
for disk in ('root', 'data'): tw(f'disk create {disk} --size 16M --host ash --vm web')
tw('vm protect web --to birch'); guests = [Writer(disk, 'ash') for disk in ('root', 'data')]
for disk in ('root', 'data'): await_current(disk)
if IS_CONTROL: off('birch')
elif (promotion := run('standby promote root')).returncode: verdict(False, '', f'the promotion was refused: {promotion.said}')
time.sleep(40)
late, rules = [it for it in alerts() if it.startswith('standby_lag')], [it for it in rules_firing() if 'host_down' not in it]
say('alerts:', late, 'rules:', rules, 'lag series:', query('tidewater_standby_lag_seconds'))
if not IS_CONTROL: say(time.strftime('at %H:%M:%SZ:', time.gmtime()), run('vm recover web --as copy').said)
verdict(late and not rules, f'{late} have fired for over 30 s, and no rule of prometheus-rules.yml does', f'alerts {late}, rules {rules}')
