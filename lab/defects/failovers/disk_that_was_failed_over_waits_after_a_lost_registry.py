"""A disk is failed over with an accepted loss. The old host comes back, and its copy is kept. Later the registry is lost, and the agents restart.
Every host that the disk has ever been on answers, so the hosts could correct the empty registry (P82). But the disk waits for an operator, as P221 admits.
With `control` the disk is handed over instead."""
import shutil

from rigs.core_rig import *

ash, birch = Host('ash'), Host('birch')
controller = start('--avoid-slow-after never')
tw('disk create db --size 16M --host ash')
flushed = fill(guest := ash.connect('follow/db'), 1)
guest.shutdown()
tw('standby add db --to birch')
await_('the standby', lambda: show('db')['standby']['state'] == 'current')
if IS_CONTROL:
    tw('standby promote db')
else:
    ash.kill()
    await_('the failover', lambda: run('failover --host ash --accept-loss 1h').returncode == 0)
    ash.boot()
await_('the old owner', lambda: 'this copy is stale' in log('ash'))
time.sleep(3)
for daemon in controller, ash, birch:
    daemon.kill()
shutil.rmtree(f'{ROOT}/store')
for daemon in ash, birch, controller:
    daemon.boot()
await_('the roll call', lambda: (it := run('disk show db --json')).returncode == 0 and (json.loads(it.stdout)['serving'] or 'force-start' in it.stdout))
is_served = show('db')['serving']
assert not is_served or read_disk(birch, 'follow/db')[:MIB] == flushed, 'the disk reads wrongly'
verdict(not is_served, 'the disk waits for an operator, although every copy has answered', 'the disk is served')
