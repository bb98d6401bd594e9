"""etcd loses a commit that a controller has confirmed, and the surviving controller begins no new generation, so no roll call follows (P82).

ash leads etcd, and cedar is cut off from it. birch stores the commit of a `rack set`, but never hears that it has been committed. The controller that
made it dies with ash. ash returns from an older snapshot, votes for cedar, and dies again. cedar then overwrites birch's entry. The surviving
controller is paused meanwhile. With `heard`, birch does hear that the entry is committed. With `snapshot` it does too, but ash and cedar then commit so
much that cedar sends birch a snapshot in place of its log. With `guarded`, each member runs under `tidewater etcd-guard`, as `init` and `join` set it up."""
import http.client, os, socket, sys, threading, urllib.request
from concurrent.futures import ThreadPoolExecutor
from rigs.sites import *

members = [Machine(name, 'etcd') for name in ('ash', 'birch', 'cedar')]; doomed, ctl = Machine('doomed', ''), Machine('ctl', 'controller agent')
ENV.update(ETCD_PRE_VOTE='true', ETCD_SNAPSHOT_COUNT='100')
is_guarded = 'guarded' in sys.argv
def guarded(member):
    etcd = Machine.command(member, 'etcd'); flags = [word for flag in ('--data-dir', '--advertise-client-urls', '--initial-cluster') for word in etcd[etcd.index(flag):][:2]]
    return [BIN, 'etcd-guard', *flags, '--', 'setpriv', '--pdeathsig', 'KILL', *etcd]
for member in members:
    if is_guarded: member.command = lambda _, member=member: guarded(member)
    member.start()
def etcdctl(member, line): return sp.run(f'etcdctl --endpoints {member.ip}:2379 --dial-timeout 1s {line}'.split(), env=ENV, capture_output=True, text=True).stdout
def status(member): return (json.loads(etcdctl(member, 'endpoint status -w json') or 'null') or [{}])[0].get('Status', {})
def leads(member): now = status(member); return bool(now) and now.get('leader') == now['header']['member_id']
def generation(at):
    try: return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f'http://{at.ip}:7400/v1/registry/mark', timeout=10))['generation']
    except OSError as error: raise RuntimeError(error)
def children(process): return [int(pid) for task in glob.glob(f'/proc/{process.pid}/task/*/children') for pid in open(task).read().split()]
def signal_to(machine, number): [os.kill(pid, number) for process in machine.running.values() for pid in (process.pid, *children(process))]
def arrivals(verb, at, source):
    rule = f'add table ip from{source.name}; add chain ip from{source.name} in {{ type filter hook input priority 0; }}; add rule ip from{source.name} in ip saddr {source.ip} drop'
    sh(f"ip netns exec {at.name} nft '{rule if verb == 'drop' else f'delete table ip from{source.name}'}'")
assert until(lambda: any(map(leads, members)))
ash = next(member for member in members if leads(member)); birch, cedar = (member for member in members if member is not ash)

# The doomed controller reaches ash through a relay, which recognizes the commit by the cap in bytes a second.
CAP, is_heard, was_sent = '123375000', len(sys.argv) > 1, threading.Event()
def carry(source, sink):
    try:
        while data := source.recv(1 << 20):
            if is_heard or was_sent.is_set() or CAP.encode() not in data: sink.sendall(data); continue
            # birch's acknowledgement is held back until nothing more can reach it from ash.
            arrivals('drop', ash, birch); sink.sendall(data); time.sleep(0.1)
            arrivals('drop', birch, ash); arrivals('pass', ash, birch); was_sent.set()
    except OSError: pass
def relay(listener):
    while True:
        ends = listener.accept()[0], socket.create_connection((ash.ip, 2379))
        for end in ends: end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for way in ends, ends[::-1]: threading.Thread(target=carry, args=way, daemon=True).start()
threading.Thread(target=relay, args=[socket.create_server(('10.9.0.254', 2379))], daemon=True).start()
doomed.command = lambda role: [BIN, 'controller', '--listen', f'{doomed.ip}:7400', '--store', f'etcd://10.9.0.254:2379,{birch.ip}:2379,{cedar.ip}:2379']
doomed.start('controller'); assert until(lambda: generation(doomed), 60); time.sleep(2)
# A controller watches through its first member. Through birch it would hear of the commit, and so notice the loss.
if 'snapshot' in sys.argv: ctl.command = lambda role: [word.replace(addresses('etcd', 2379), f'{ash.ip}:2379,{cedar.ip}:2379,{birch.ip}:2379') for word in Machine.command(ctl, role)]
# The agent only makes its rack known. If it heard of the commit, it would report the loss.
ctl.start(); hosts_up(ctl); ctl.kill('agent'); time.sleep(3); before = generation(ctl)
signal_to(ctl, signal.SIGSTOP); time.sleep(0.3); old = ash.snapshot()
assert leads(ash); cut(ash, cedar, ctl)

change = sp.Popen([BIN, 'rack', 'set', 'rctl', '--uplink', '987Mbit'], env=dict(ENV, TIDEWATER_CONTROLLER=f'{doomed.ip}:7400'))
def has_cap(member, flags=''): return CAP in etcdctl(member, f'get --prefix tidewater {flags}')
if is_heard: assert change.wait() == 0
else:
    assert was_sent.wait(10), 'the commit did not pass the relay'
    # After a second birch would call an election, and so save the entry.
    until(lambda: change.poll() is not None, 0.7)
signal_to(birch, signal.SIGSTOP); is_confirmed = change.poll() == 0; change.kill(); doomed.kill()
assert has_cap(ash, '--consistency s'), 'etcd did not commit the change'
if not is_confirmed: verdict(False, '', 'the change was not confirmed while only ash knew it to be committed')
guarded_etcd = children(ash.running['etcd']); ash.kill(); assert until(lambda: not any(glob.glob(f'/proc/{pid}/task/*/fd/*') for pid in guarded_etcd))
ash.revert(old)
# A machine that has died sends nothing more, but the kernel would go on sending for the sockets that no process has.
sh(f"ip netns exec {ash.name} nft 'add table ip dead; add chain ip dead out {{ type filter hook output priority 0; policy drop; }}; add rule ip dead out meta skuid 0 accept'")
# One that has booted again does refuse connections.
if is_guarded: sh(f"ip netns exec {ash.name} nft 'add rule ip dead out tcp flags rst accept'")
if 'snapshot' in sys.argv: cut(birch, ash, cedar)
heal(ash, cedar); ash.start()
# A member that has just started is the last to call an election, but it may win one. Its log lacks the commit as cedar's does.
assert until(lambda: leads(cedar) or leads(ash), 30 if is_guarded else 8)
if leads(ash): etcdctl(ash, f'move-leader {status(cedar)["header"]["member_id"]:x}')
assert until(lambda: leads(cedar), 3)
def put_many(_):
    connection = http.client.HTTPConnection(cedar.ip, 2379)
    for _ in range(170): connection.request('POST', '/v3/kv/put', '{"key": "eA=="}'); connection.getresponse().read()
# etcd keeps 5,000 entries for a member that lags.
if 'snapshot' in sys.argv: list(ThreadPoolExecutor(32).map(put_many, range(32)))
ash.kill()
if 'snapshot' in sys.argv: heal(birch, ash, cedar)
signal_to(birch, signal.SIGCONT)
until(lambda: etcdctl(birch, 'put other 1').strip() == 'OK', 10)
signal_to(ctl, signal.SIGCONT)
if until(lambda: generation(ctl) != before, 15): verdict(False, '', 'a new generation has begun')
is_lost = not has_cap(cedar)
is_served = run('rack set rctl --uplink 1Gbit').returncode == 0 and generation(ctl) == before
verdict(is_served and is_lost, 'a confirmed commit is lost, and the generation is the same', f'the controller accepts changes: {is_served}')
