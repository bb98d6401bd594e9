"""Two hosts each run a controller and etcd beside their agent, and a third machine runs only those two, for the quorum. A firewall closes the leader's
port to the other machines. Its own agent is half of all hosts, so it never resigns, and no command from another machine works. With the argument
`control`, that agent is stopped."""
import os, sys
from rigs.sites import *
ash, birch, cedar = Machine('ash', 'etcd controller agent'), Machine('birch', 'etcd controller agent'), Machine('cedar', 'etcd controller')
ash.start(); birch.start(); cedar.start('etcd'); hosts_up(ash, birch); cedar.start('controller'); time.sleep(3)
leader, = [m for m in (ash, birch) if m.ip + ':' in tw('status')['leader']]
if 'control' in sys.argv: leader.kill('agent')
for other in [m.ip for m in machines.values() if m != leader] + ['10.9.0.254']: sh(f'ip -n {leader.name} rule add to {other} ipproto tcp sport 7400 blackhole')
time.sleep(8)
works = until(lambda: any(host['up'] for host in tw('host list') if host['name'] != leader.name), 30)
verdict(not works, 'a leader that only its own machine can reach still led after 38 s, so the cluster could not be operated', 'another controller took over')
