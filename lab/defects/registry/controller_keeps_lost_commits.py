"""A controller is paused while etcd is restored from a snapshot, and another controller begins the next generation. Once the first one leads, it
still shows a rack's cap that the registry has lost. With `control`, that controller is restarted instead of being resumed."""
import os, sys
from rigs.hosts import *

store = Host('store', 'etcd', '512M'); paused, other = (Host(name, 'controller', '32M') for name in ('paused', 'other')); ash = Host('ash', size='128M')
start_all(); create(ash)
def caps(controller): return [rack['uplink_bytes_per_second'] for rack in get(controller, 'racks', 5) or []]
etcd_snapshot(); tw('rack set rash --uplink 1Gbit'); time.sleep(0.5)
paused.signal(signal.SIGSTOP); other.kill(); etcd_restore(); store.start()
# etcd's revision has to pass the one at which the paused controller's watch resumes.
def advance(): return sp.run(['etcdctl', '--endpoints', f'{store.ip}:2379', 'put', '/unrelated', 'x'], env=ENV, capture_output=True).returncode == 0
for _ in range(20): assert until(advance)
other.start(); assert until(lambda: caps(other) == [None], 40)
if 'control' in sys.argv: paused.kill(); paused.start()
else: paused.signal(signal.SIGCONT)
time.sleep(3); other.signal(signal.SIGTERM); other.running['controller'].wait()
verdict(not until(lambda: caps(paused) == [None], 20), f'the controller shows the caps {caps(paused)}', 'the controller shows what the registry has')
