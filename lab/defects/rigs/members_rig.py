"""Three machines as `init` and `join` set them up, but without TLS: each has a member of etcd under `etcd-guard`, a controller and an agent.

The members' settings are those of `render` in crates/tidewater/src/setup/etcd.rs."""
from rigs.oncall_rig import *

MACHINES = {'ash': '127.0.1.1', 'birch': '127.0.1.2', 'cedar': '127.0.1.3'}
STORE = 'etcd://' + ','.join(f'{ip}:2379' for ip in MACHINES.values())
ENV['TIDEWATER_CONTROLLER'] = ','.join(f'{ip}:7400' for ip in MACHINES.values())
guards, leaders = {}, {}
def member(name, cluster_state='existing', **more):
    ip = MACHINES[name]
    settings = dict(NAME=name, DATA_DIR=f'{ROOT}/etcd-{name}', INITIAL_CLUSTER=','.join(f'{n}=http://{at}:2380' for n, at in MACHINES.items()), AUTO_COMPACTION_RETENTION='1h',
                    LISTEN_CLIENT_URLS=f'http://{ip}:2379', ADVERTISE_CLIENT_URLS=f'http://{ip}:2379', LISTEN_PEER_URLS=f'http://{ip}:2380', INITIAL_ADVERTISE_PEER_URLS=f'http://{ip}:2380', **more)
    if cluster_state: settings['INITIAL_CLUSTER_STATE'] = cluster_state
    guards[name] = spawn(['env', *(f'ETCD_{k}={v}' for k, v in settings.items()), BIN, 'etcd-guard', '--', 'setpriv', '--pdeathsig', 'KILL', 'etcd'], f'etcd-{name}')
def control(name): leaders[name] = spawn([BIN, 'controller', '--listen', f'{MACHINES[name]}:7400', '--store', STORE], f'ctl-{name}')
def stop_registry(name): kill(leaders[name]); kill(guards[name])
def machines():
    for name in MACHINES: member(name, 'new'); control(name); add_host(name)
    hosts_up(*MACHINES, seconds=60)
def ask(name, line): return sp.run(f'ETCDCTL_API=3 etcdctl --command-timeout 2s --endpoints {MACHINES[name]}:2379 {line}', shell=True, capture_output=True, text=True).stdout
