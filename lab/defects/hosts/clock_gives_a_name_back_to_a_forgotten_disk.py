"""The registry is restored from a backup that is older than the disk `db`, while that disk's host is down. The controller's clock is now
20 minutes behind, and somebody creates `db` again. When the host returns, its forgotten disk has the higher id and takes the name, so
`follow/db` serves its data in place of the new disk's. Needs libfaketime. With the argument `control`, the clock is left alone, and the story passes.
With `restarts`, the forgotten disk is from a later generation than the backup, no running agent remembers that generation, and the controller
restarts once more before the host returns."""
import glob
from rigs.loopback import *
begin('ash', 'birch'); backup = back_up()
if 'restarts' in sys.argv: stop_controller(); start_controller(); hosts_up('ash', 'birch')
tw('disk create db --size 16M --host ash'); assert writes(connect('ash', 'db'), OLD)
time.sleep(1); kill('ash'); restore(backup)
if 'restarts' in sys.argv: kill('birch'); start_agent('birch')
faked = dict(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME='-20m', FAKETIME_DONT_FAKE_MONOTONIC='1')
if 'control' not in sys.argv: ENV.update(faked)
start_controller()
for name in faked: ENV.pop(name, None)
hosts_up('birch')
created = run('disk create db --size 16M --host birch')
if created.returncode == 1: verdict(False, '', 'the name cannot be used while ash is away')
created.check_returncode(); assert writes(connect('birch', 'db'), NEW)
if 'restarts' in sys.argv: stop_controller(); start_controller()
start_agent('ash'); hosts_up('ash')
assert until(lambda: sum(disk['serving'] for disk in tw('disk list')) == 2, 30); time.sleep(1)
seen = reads(connect('birch', 'follow/db'))
state = f'follow/db reads {seen}, where the forgotten disk had {OLD} and the new one {NEW}; disks {[(d["name"], d["owner"]) for d in tw("disk list")]}; alerts {alerts()}'
verdict(seen == OLD, state, state)
