"""Three hosts that each run a member of etcd, a fourth that runs none, and a controller elsewhere."""
from rigs.fleet_rig import *

MEMBERS = ('ash', 'birch', 'cedar')
for name in (*MEMBERS, 'douglas'): add_host(name)
mount('etcd', '-t tmpfs -o size=900M none')
peers = ','.join(f'{name}=http://{ip_of(name)}:2380' for name in MEMBERS)
for name in MEMBERS:
    url = f'http://{ip_of(name)}'
    lines[f'etcd-{name}'] = (f'etcd --name {name} --data-dir {ROOT}/etcd/{name} --listen-peer-urls {url}:2380 --initial-advertise-peer-urls {url}:2380 --initial-cluster {peers} '
                             f'--listen-client-urls {url}:2379 --advertise-client-urls {url}:2379')
    power_on(f'etcd-{name}')
lines['controller'] = f'{BIN} controller --listen 127.0.0.1:7400 --store etcd://{",".join(ip_of(it) + ":2379" for it in MEMBERS)}'
power_on('controller'); await_hosts()
def machine_off(name): power_off(name); power_off(f'etcd-{name}')
def machine_on(name): power_on(f'etcd-{name}'); power_on(name)
