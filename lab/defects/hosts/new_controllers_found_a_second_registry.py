"""A cluster has begun with one controller, and is to have three. The operator only changes the list in
`cluster.json`, and `CONTROLLERS` in every `agent.conf`. The two new machines then join, and the first joins again. Every command exits 0.

`join` gives each new name `ETCD_INITIAL_CLUSTER_STATE=new`, so those two found an empty etcd, while the first controller keeps its embedded store.
Two leaders then decide who owns the same disks, each for whichever agents happen to ask it, and no alert says so (P14).
Agents wander between the two, so disks wait, lose their standbys in one registry, and are called promotable in the other.
With `control`, the list is not changed."""
from rigs.setup_rig import *

ash, birch, cedar, *more = [Machine(it) for it in ('ash', 'birch', 'cedar', 'dogwood', 'elm')]
init(ash); await_hosts(ash, ash)
for it in more: join(it, ash.tw(f'token create {it.name}')['token'])
await_hosts(ash, *more); sh(f'cp -a {ash.root}/etc/tidewater/operator {ROOT}/operator')
def at(machine): return f'--tls {ROOT}/operator --controller {machine.ip}:7400'
ash.tw('disk create db --size 4M --host dogwood'); ash.tw('standby add db --to elm --sync')
assert until(lambda: ash.tw('disk show db')['standby']['can_promote'], 30, .3)

if not CONTROL:
    file = Path(f'{ash.root}/var/lib/tidewater-authority/cluster.json')
    file.write_text(json.dumps(json.loads(file.read_text()) | {'controllers': {it.name: it.ip for it in (ash, birch, cedar)}}))
    for it in (ash, *more):
        it.do(f'sed -i s/^CONTROLLERS=.*/CONTROLLERS={ash.ip}:7400,{birch.ip}:7400,{cedar.ip}:7400/ /etc/tidewater/agent.conf'); it.stop('tidewater-agent'); it.boot()
for it, flag in (birch, ''), (cedar, ''), (ash, '--replace'):
    made = ash.say(f'tidewater token create {it.name} {flag}')
    if made.returncode: assert 'embedded registry' in made.stdout; continue
    it.say(f'tidewater join {made.stdout.strip()} --rack r{it.name} --accept-shared-drive'); it.boot()
time.sleep(20)
leaders = set()
for it in (it for it in machines.values() if 'tidewater-controller' in it.units):
    answer = ash.run(f'tidewater status --json {at(it)}')
    if answer.returncode == 0: leaders.add(json.loads(answer.stdout)['leader'])
for leader in leaders: ash.say(f'for order in "disk list" alerts; do tidewater $order --tls {ROOT}/operator --controller {leader}; done')
assert leaders
verdict(len(leaders) > 1, f'the cluster has the leaders {sorted(leaders)}, each with a registry of its own', 'the cluster has one registry')
