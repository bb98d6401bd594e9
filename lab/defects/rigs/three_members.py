"""Three members of etcd, of which the first is on an address that is no loopback one, and a controller that uses them."""
from rigs.cluster import BIN, ROOT, sh, spawn

IPS = ['10.1.0.1', '127.0.0.2', '127.0.0.3']
sh(f'ip address add {IPS[0]}/32 dev lo')
peers = ','.join(f'{ip}=http://{ip}:2380' for ip in IPS)
members = [spawn(f'etcd --name {ip} --data-dir {ROOT}/{ip} --listen-peer-urls http://{ip}:2380 --initial-advertise-peer-urls http://{ip}:2380 --initial-cluster {peers} '
                 f'--listen-client-urls http://{ip}:2379 --advertise-client-urls http://{ip}:2379') for ip in IPS]
def control(): return spawn(f'{BIN} controller --listen 127.0.0.1:7400 --store etcd://{",".join(ip + ":2379" for ip in IPS)}')
