"""A cluster has three controllers, and two of them are to move to new machines. The operator does what docs/hosts.md says for a change of the set:
changes the list in `cluster.json`, and `CONTROLLERS` in every `agent.conf`. The two new machines then join. Every command exits 0.

`token create` refuses only while the registry is embedded. `join` gives each new name `ETCD_INITIAL_CLUSTER_STATE=new`, and the two are a majority of
their list, so they found an empty etcd beside the running one. Once the member that has stayed is stopped, their controllers
take that one up, and two leaders decide who owns the same disks (P14). With `control`, only one controller moves."""
from rigs.setup_rig import *

ash, birch, cedar, dogwood, elm = [Machine(it) for it in ('ash', 'birch', 'cedar', 'dogwood', 'elm')]
init(ash, birch, cedar); await_hosts(ash, ash, birch, cedar); sh(f'cp -a {ash.root}/etc/tidewater/operator {ROOT}/operator')
def at(machine): return f'--tls {ROOT}/operator --controller {machine.ip}:7400'
ash.tw('disk create db --size 4M --host birch'); ash.tw('standby add db --to cedar --sync')
assert until(lambda: ash.tw('disk show db')['standby']['can_promote'], 30, .3)

chosen = (ash, birch, dogwood) if CONTROL else (ash, dogwood, elm)
file = Path(f'{ash.root}/var/lib/tidewater-authority/cluster.json')
file.write_text(json.dumps(json.loads(file.read_text()) | {'controllers': {it.name: it.ip for it in chosen}}))
for it in ash, birch, cedar:
    it.do(f'sed -i s/^CONTROLLERS=.*/CONTROLLERS={",".join(f"{one.ip}:7400" for one in chosen)}/ /etc/tidewater/agent.conf'); it.stop('tidewater-agent'); it.boot()
for it in set(chosen) & {dogwood, elm}:
    made = ash.say(f'tidewater token create {it.name}')
    if made.returncode == 0: it.say(f'tidewater join {made.stdout.strip()} --rack r{it.name} --accept-shared-drive'); it.boot()
time.sleep(8); ash.stop('etcd'); time.sleep(20)
leaders = set()
for it in (it for it in machines.values() if 'tidewater-controller' in it.units):
    answer = ash.run(f'tidewater status --json {at(it)}', 15)
    if answer.returncode == 0: leaders.add(json.loads(answer.stdout)['leader'])
for leader in leaders: ash.say(f'for order in "host list" "disk list" alerts; do tidewater $order --tls {ROOT}/operator --controller {leader}; done')
assert leaders
verdict(len(leaders) > 1, f'the cluster has the leaders {sorted(leaders)}, each with a registry of its own', 'the cluster has one registry')
