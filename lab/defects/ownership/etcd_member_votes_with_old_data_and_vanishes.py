"""etcd loses a commit that it has confirmed, and the surviving controller begins no new generation, so no roll call follows (P82).

ash leads etcd, and cedar is cut off from it. birch stores a commit, but never hears that it has been committed. etcdctl makes that commit, in place of a
controller that dies with ash. ash returns from an older snapshot, votes for cedar, and dies again. cedar then overwrites birch's entry. The surviving
controller is paused meanwhile. With `control`, ash stays up, and the controller notices."""
import os, sys, urllib.request
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from sites import *

members = [Machine(name, 'etcd') for name in ('ash', 'birch', 'cedar')]; ctl = Machine('ctl', 'controller')
ENV['ETCD_PRE_VOTE'] = 'true'; start_all()
def etcdctl(member, line): return sp.run(f'etcdctl --endpoints {member.ip}:2379 --dial-timeout 1s {line}'.split(), env=ENV, capture_output=True, text=True).stdout
def status(member): return (json.loads(etcdctl(member, 'endpoint status -w json') or 'null') or [{}])[0].get('Status', {})
def leads(member): now = status(member); return bool(now) and now.get('leader') == now['header']['member_id']
def generation():
    tw('host list')
    return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f'http://{ctl.ip}:7400/v1/registry/mark'))['generation']
def signal_to(machine, number): [process.send_signal(number) for process in machine.running.values()]
def arrivals(verb, at, source):
    rule = f'add table ip from{source.name}; add chain ip from{source.name} in {{ type filter hook input priority 0; }}; add rule ip from{source.name} in ip saddr {source.ip} drop'
    sh(f"ip netns exec {at.name} nft '{rule if verb == 'drop' else f'delete table ip from{source.name}'}'")
assert until(generation, 60); time.sleep(3); before = generation()
ash = next(member for member in members if leads(member)); birch, cedar = (member for member in members if member is not ash)
signal_to(ctl, signal.SIGSTOP); time.sleep(0.3); old = ash.snapshot()
assert leads(ash); cut(ash, cedar)

# birch's acknowledgement is held back until nothing more can reach it from ash.
arrivals('drop', ash, birch)
put = sp.Popen(f'etcdctl --endpoints {ash.ip}:2379 put story lost'.split(), env=ENV, stdout=sp.PIPE, text=True)
time.sleep(0.25); arrivals('drop', birch, ash); arrivals('pass', ash, birch)
assert put.communicate()[0].strip() == 'OK', 'the commit was not confirmed'
signal_to(birch, signal.SIGSTOP); ash.revert(old)
# A machine that has died sends nothing more, but the kernel would go on sending for the sockets that no process has.
sh(f"ip netns exec {ash.name} nft 'add table ip dead; add chain ip dead out {{ type filter hook output priority 0; policy drop; }}; add rule ip dead out meta skuid 0 accept'")
heal(ash, cedar); ash.start()
# A member that has just started is the last to call an election, but it may win one. Its log lacks the commit as cedar's does.
assert until(lambda: leads(cedar) or leads(ash), 8)
if leads(ash): etcdctl(ash, f'move-leader {status(cedar)["header"]["member_id"]:x}')
assert until(lambda: leads(cedar), 3)
if 'control' not in sys.argv: ash.kill()
signal_to(birch, signal.SIGCONT)
assert until(lambda: etcdctl(birch, 'put other 1').strip() == 'OK', 5)
signal_to(ctl, signal.SIGCONT)
assert etcdctl(birch, 'get story --print-value-only').strip() == '', 'the commit has survived'
is_noticed = until(lambda: generation() != before, 15)
verdict(not is_noticed, 'a confirmed commit is lost, and the generation is the same', 'a new generation has begun')
