"""A member of etcd keeps its log on another drive, with `ETCD_WAL_DIR`. It restarts while the other two are silent. Its guard looks for the log only
below the data directory, takes it for a member that has never voted, and starts it at once. So it can vote from an old snapshot.
The guard must hold it back until the others are heard, as it does with `control`, which lacks that setting.
With `hidden`, a script gives etcd the setting behind the guard's back. The guard must then refuse to go on."""
from rigs.secured_etcd_rig import *

ash, *others = members = [Secured(name, 'etcd') for name in ('ash', 'birch', 'cedar')]; tls = ash.tls['controller']
if 'hidden' in sys.argv: ash.command = lambda role: [*Secured.command(ash, role)[:-1], 'sh', '-c', f'exec etcd --wal-dir {ash.dir}/log']
elif not CONTROL: ash.settings['WAL_DIR'] = f'{ash.dir}/log'
for member in members: member.start()
guard = ash.running['etcd']
if 'hidden' in sys.argv:
    assert until(lambda: others[0].takes_writes_from(tls), 40)
    verdict(not until(lambda: guard.poll() and 'does not keep its log' in ash.log('etcd'), 20), 'the member runs unguarded', 'the member is refused')
assert until(lambda: all(member.takes_writes_from(tls) for member in members), 40); time.sleep(2)
guard.terminate(); guard.wait(30)
cut(ash, *others); ash.start()
has_started = until(lambda: sh('ip netns exec ash ss -Hltn sport = :2379'), 10)
heal(ash, *others); assert until(lambda: ash.takes_writes_from(tls), 60), 'the member is held back for good'
verdict(has_started, 'the member runs, although it has heard of no quorum and of no member that is down', 'the member is held back')
