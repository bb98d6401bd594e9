"""Three machines are set up by `init` and `join`. While birch is cut off, ash and cedar store a change. Then ash is cut off in its turn, and cedar
reboots and has lost etcd's directory, as when its drive has been replaced or is not mounted.

`etcd-guard` holds back a member that has a log, but starts one without a log at once, because it expects etcd to refuse that. etcd does not, since the
unit has set `ETCD_INITIAL_CLUSTER_STATE=existing`. The empty member votes for birch, and the confirmed change is lost although ash has it (P7).
When ash returns, its member keeps the other history and never follows the new leader. With `control`, cedar keeps its directory."""
from rigs.setup_rig import *

ash, birch, cedar = everyone = [Machine(it) for it in ('ash', 'birch', 'cedar')]
init(ash, birch, cedar); await_hosts(ash, *everyone)
sh(f'cp -a {ash.root}/etc/tidewater/operator {ROOT}/operator')
def at(machine): return f'--tls {ROOT}/operator --controller {machine.ip}:7400'
def is_cordoned(machine): return next(it['cordoned'] for it in machine.tw(f'host list {at(machine)}', 20) if it['name'] == 'cedar')
ash.tw('disk create db --size 4M --host ash'); time.sleep(3)

cut(birch, ash, cedar)
assert until(lambda: ash.tw(f'host cordon cedar {at(ash)}'), 60, .5)
for number in range(20): ash.tw(f'disk limit db --iops {1000 + number} {at(ash)}')
cut(ash, cedar); cedar.stop()
if not CONTROL: cedar.do('rm -r /var/lib/etcd/tidewater')
heal(birch, cedar); cedar.boot()

is_lost = until(lambda: not is_cordoned(birch), 30, .5)
heal(ash, birch, cedar); time.sleep(15)
works = until(lambda: birch.tw(f'status {at(birch)}'), 45, .5); assert works or is_lost
for it in everyone: note(it.name, 'guard:', it.units['etcd'].poll(), it.etcdctl('endpoint status').strip())
keys = {it.name: len(it.etcdctl('get "" --prefix --keys-only --consistency s').split()) for it in everyone}; birch.say(f'tidewater alerts {at(birch)}')
verdict(is_lost or not is_cordoned(birch), f'the empty member has voted, and a confirmed change is lost. The members have {keys} keys, and the registry {"works" if works else "is down"}',
        'the change is kept')
