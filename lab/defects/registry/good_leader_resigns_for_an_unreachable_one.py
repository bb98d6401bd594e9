"""One of two hosts is down for maintenance. A firewall cuts the spare controller off from everything but etcd. The leader, which every live host and
every operator reaches, resigns in favour of that one, again and again. With the argument `control`, both hosts are up."""
import os, sys
from rigs.sites import *
ash, birch, cedar = Machine('ash', 'etcd controller agent'), Machine('birch', 'etcd agent'), Machine('cedar', 'etcd controller')
ash.start(); birch.start(); cedar.start('etcd'); hosts_up(ash, birch); cedar.start('controller'); time.sleep(2)
if 'control' not in sys.argv: birch.kill('agent')
for end in 'sport', 'dport': sh(f'ip -n cedar rule add ipproto tcp {end} 7400 blackhole')
ENV['TIDEWATER_CONTROLLER'] = f'{ash.ip}:7400'
def works():
    try: return any(host['up'] for host in json.loads(run('host list', 5).stdout))
    except (sp.TimeoutExpired, ValueError): return False
verdict(until(lambda: not works(), 30), 'the only controller that anybody can reach has stopped leading, and commands fail', 'commands worked all along')
