"""Three machines under TLS, on top of fleet_rig.py. Each has a member of etcd, a controller and an agent. A fourth has only an agent."""
from rigs.fleet_rig import *

MEMBERS = ('ash', 'birch', 'cedar')
del ENV['TIDEWATER_INSECURE']; sh(f'{BIN} tls init ca')
def issue(role, name, out, ip=None): sh(f'{BIN} tls issue ca --role {role} --name {name} --out {out} {f"--address {ip} --address 127.0.0.1" if ip else ""}')
issue('operator', 'olga', 'olga'); ENV['TIDEWATER_TLS'] = f'{ROOT}/olga'
IPS = {name: f'127.0.1.{number}' for number, name in enumerate((*MEMBERS, 'douglas'), 1)}
ENV['TIDEWATER_CONTROLLER'] = ','.join(f'{IPS[name]}:7400' for name in MEMBERS)
STORE = 'etcd://' + ','.join(f'{IPS[name]}:2379' for name in MEMBERS)
mount('etcd', '-t tmpfs -o size=1500M none')
def add_member(name, peers, state):
    url, tls = f'https://{peers[name]}', f'{ROOT}/tls-etcd-{name}'; issue('controller', name, tls, peers[name])
    files = ' '.join(f'--{side}cert-file {tls}/client-cert.pem --{side}key-file {tls}/client-key.pem --{side}trusted-ca-file {tls}/ca-cert.pem --{side}client-cert-auth' for side in ('', 'peer-'))
    lines[f'etcd-{name}'] = (f'etcd --name {name} --data-dir {ROOT}/etcd/{name} --listen-peer-urls {url}:2380 --initial-advertise-peer-urls {url}:2380 --listen-client-urls {url}:2379 --advertise-client-urls {url}:2379 '
                             f'--initial-cluster {",".join(f"{it}=https://{ip}:2380" for it, ip in peers.items())} --initial-cluster-state {state} --enable-grpc-gateway=false {files} --client-cert-allowed-hostname controllers.tidewater.internal --peer-cert-allowed-hostname controllers.tidewater.internal')
    power_on(f'etcd-{name}')
for name in MEMBERS:
    add_member(name, {it: IPS[it] for it in MEMBERS}, 'new'); issue('controller', name, f'tls-controller-{name}', IPS[name])
    lines[f'controller-{name}'] = f'{BIN} controller --listen {IPS[name]}:7400 --store {STORE} --tls {ROOT}/tls-controller-{name}'
for name, ip in IPS.items(): issue('host', name, f'tls-{name}', ip); add_host(name, options=f'--tls {ROOT}/tls-{name}')
power_on('controller-ash'); await_hosts()
def start_followers(): power_on('controller-birch'); power_on('controller-cedar'); time.sleep(3)
def machine_off(name):
    for part in (name, f'controller-{name}', f'etcd-{name}'): part in running and power_off(part)
def machine_on(name):
    for part in (f'etcd-{name}', f'controller-{name}', name): part in lines and power_on(part)
