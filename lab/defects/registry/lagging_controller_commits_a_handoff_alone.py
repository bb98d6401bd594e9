"""A host that is alive is failed over just as a member of etcd stalls. A controller that was watching that member has not heard of the failover,
and commits birch's handoff alone. cedar dies before it has asked for the VM's other disk, so the VM is split (P48).
With `control`, no member stalls."""
from rigs.controllers import *
members = [spawn(['etcd', '--name', f'e{n}', '--data-dir', f'{ROOT}/etcd{n}', '--listen-peer-urls', f'http://{IP}:{2390 + n}', '--initial-advertise-peer-urls', f'http://{IP}:{2390 + n}',
                  '--initial-cluster', ','.join(f'e{m}=http://{IP}:{2390 + m}' for m in range(3)),
                  '--listen-client-urls', f'http://{IP}:{2370 + n}', '--advertise-client-urls', f'http://{IP}:{2370 + n}'], f'etcd{n}') for n in range(3)]
def leads(n):
    said = sp.run(f'etcdctl --endpoints {IP}:{2370 + n} endpoint status -w json'.split(), env=dict(ENV, ETCDCTL_API='3'), capture_output=True, text=True).stdout
    return any(it['Status'].get('leader') == it['Status']['header']['member_id'] for it in json.loads(said or 'null') or [])
assert until(lambda: any(map(leads, range(3))))
stalling, *others = sorted(range(3), key=leads)
def store(*order): return 'etcd://' + ','.join(f'{IP}:{2370 + n}' for n in order)
controller(store=store(*others, stalling)); agent('ash', '--reserve', '8M'); hosts_up('ash')
controller(number=1, store=store(stalling, *others)); relay = HttpRelay()
agent('birch', '--reserve', '8M', '--controller', f'{IP}:7401'); agent('cedar', '--reserve', '8M', '--controller', relay.address); hosts_up('birch', 'cedar')
for name, host in ('root', 'birch'), ('data', 'cedar'):
    tw(f'disk create {name} --size 16M --host ash --vm web'); tw(f'standby add {name} --to {host} --sync'); tw(f'disk attach {name} --host ash')
current('root', 'data'); time.sleep(1)
has_asked = threading.Event()
relay.on_request = lambda line: (has_asked.set() or 'hold') if line.endswith('/swap') else None
if 'control' not in sys.argv: members[stalling].send_signal(signal.SIGSTOP)
failover = spawn([BIN, 'failover', '--host', 'ash'], 'failover')
assert has_asked.wait(30); kill_host('cedar'); failover.wait(60)
owners = {d['name']: d['owner'] for d in tw('disk list')}
verdict(owners == {'root': 'birch', 'data': 'ash'}, 'the failover has promoted only one disk of the VM', f'the VM stayed together: {owners}')
