"""Three of five machines run a controller and etcd beside their agent, as `init` and `join` set them up. A firewall closes the leader's port to the
other machines. The agent beside it still reports, so it never resigns: four hosts count as down, and no command from another machine works.
With the argument `control`, that agent is stopped."""
import os, sys
from rigs.sites import *
for name in ('ash', 'birch', 'cedar'): Machine(name, 'etcd controller agent')
for name in ('dogwood', 'elm'): Machine(name, 'agent')
start_all(); time.sleep(3)
leader, = [m for m in machines.values() if m.ip + ':' in tw('status')['leader']]
if 'control' in sys.argv: leader.kill('agent')
for other in [m.ip for m in machines.values() if m != leader] + ['10.9.0.254']: sh(f'ip -n {leader.name} rule add to {other} ipproto tcp sport 7400 blackhole')
time.sleep(8)
works = until(lambda: sum(host['up'] for host in tw('host list')) >= 4, 45)
verdict(not works, 'a leader that only its own machine can reach still led after 50 s, so the cluster could not be operated', 'another controller took over')
