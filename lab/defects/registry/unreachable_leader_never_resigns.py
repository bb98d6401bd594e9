"""Three controllers share etcd. The leader's API becomes unreachable for every host and for the other controllers, while its own
connection to etcd still works. It keeps its lease for good. Although two controllers, etcd and all hosts reach each other, every
command that needs a leader exits 3, no alert can be read, and no host can be failed over."""
from rigs.controllers import *
from rigs.relay import Relay
spawn(['etcd', '--data-dir', f'{ROOT}/etcd', '--listen-peer-urls', f'http://{IP}:2380', '--initial-advertise-peer-urls', f'http://{IP}:2380',
       '--initial-cluster', f'default=http://{IP}:2380', '--listen-client-urls', f'http://{IP}:2379', '--advertise-client-urls', f'http://{IP}:2379'], 'etcd')
relays = [Relay(IP, 7400 + n) for n in range(3)]
ENV['TIDEWATER_CONTROLLER'] = ','.join(relay.address for relay in relays)
for n, relay in enumerate(relays): controller('--advertise', relay.address, number=n, store=f'etcd://{IP}:2379')
agent('ash'); agent('birch'); hosts_up('ash', 'birch')
leading = tw('status')['leader']
next(relay for relay in relays if relay.address == leading).cut()
others = dict(ENV, TIDEWATER_CONTROLLER=','.join(relay.address for relay in relays if relay.address != leading))
has_leader = until(lambda: run('alerts', env=others).returncode == 0, 60, 1)
if not has_leader: print(run('alerts', env=others).stderr.strip())
verdict(not has_leader, 'a leader that nobody can reach still led after 60 s, so the cluster could not be operated', 'another controller took over')
