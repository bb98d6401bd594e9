"""The owner's host is dead, and the host of its sync standby has restarted without the standby's drive.

`disk show`, `standby promote` and `disk recover` say that this last copy "has lost its data" and "is still seeding". It has every flushed write, as mounting the drive shows.
With `control` the drive stays mounted."""
from rigs.damage_rig import *

mount = f'mount --bind {ROOT}/real {ROOT}/second'
sh(f'mkdir {ROOT}/second {ROOT}/real && mount -t tmpfs -o size=700M none {ROOT}/real && mkdir {ROOT}/real/t && {mount}')
Host('ash'); birch = Host('birch', f'--drive {ROOT}/second/t'); start(); tw(f'host cordon birch --drive {birch.dir}')
data = make('db'); assert '/second/' in path('db', 'birch')
H['ash'].kill(); birch.stop()
if not IS_CONTROL: sh(f'umount {ROOT}/second')
birch.boot(); time.sleep(10)
said = run('disk show db').said + ' '.join(done.said for done in (do('disk recover db --as first'), do('standby promote db')) if done.returncode)
if not IS_CONTROL: sh(mount)
await_('the recovery', lambda: tw('disk recover db --as new') if show('db')['owner'] == 'ash' else True)
assert read_all(birch.connect('follow/new' if show('db')['owner'] == 'ash' else 'follow/db')) == data
untrue = [words for words in ('has lost its data', 'still seeding', 'no recovery point yet') if words in said]
verdict(untrue, f'of a standby with every flushed write, the operator was told: {untrue}', 'nothing untrue was said')
