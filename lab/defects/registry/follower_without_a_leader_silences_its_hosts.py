#!/usr/bin/python3 -B
"""A fleet has over 500 hosts, so that its agents prefer the followers. One follower loses its path to the leader, but still reaches etcd. Every host reaches every controller throughout.
Right: its hosts turn to another controller at once, as a small fleet's do, and none is ever called down.
The other 500 hosts are real agents that have joined, been cordoned and been switched off. With `control` there are only 20 of those."""
import shutil
import subprocess as sp
import sys
from concurrent.futures import ThreadPoolExecutor

from rigs.cluster_rig import (
    BIN,
    ENV,
    ROOT,
    Machine,
    get,
    leave,
    now,
    say,
    start_all,
    time,
    tw,
    until,
)

Machine('e1', 'etcd', '200M')
controllers = [Machine(f'c{n}', 'controller', '8M') for n in range(3)]
hosts = [Machine(f'h{n}', 'agent', '200M') for n in range(8)]
start_all()


def join_and_leave(n):
    words = [BIN, 'agent', '--name', f'idle{n}', '--rack', 'idle', '--data', f'{ROOT}/idle{n}', '--listen', f'10.9.0.254:{10000 + n}', '--nbd', f'10.9.0.254:{11000 + n}']
    with sp.Popen(words, env=ENV | {'TOKIO_WORKER_THREADS': '1'}, stdout=sp.DEVNULL, stderr=sp.DEVNULL) as agent:
        has_joined = until(lambda: get(f'hosts/idle{n}'), 30, 0.05) and tw(f'host cordon idle{n}')
        agent.kill()
    shutil.rmtree(f'{ROOT}/idle{n}')
    assert has_joined


with ThreadPoolExecutor(10) as pool:
    list(pool.map(join_and_leave, range(20 if 'control' in sys.argv else 500)))
for n, host in enumerate(hosts):
    tw(f'disk create d{n} --size 8M --host {host.name}')
    tw(f'standby add d{n} --sync')
assert until(lambda: all(it['standby']['can_promote'] for it in get('disks')) and not get('alerts'), 60), get('alerts')
leader = next(it for it in controllers if get('status')['leader'].startswith(it.ip + ':'))
time.sleep(32)  # By now each agent has settled on a controller.
others = [it for it in controllers if it is not leader]
sockets = {it: it.inside('ss -Htn state established sport = :7400') for it in controllers}
users = {it: sum(f'{host.ip}:' in sockets[it] for host in hosts) for it in others}
cut_off = max(others, key=users.get)
say(leader.name, 'leads, and is cut off from', cut_off.name, 'which has', users[cut_off], 'hosts')
leader.drop(cut_off)

alerts, end = set(), now() + 60
while now() < end:
    for alert in get('alerts', leader) or []:
        if (key := (alert['kind'], alert['host'], alert['since'])) not in alerts:
            alerts.add(key)
            say(alert['kind'], alert['message'][:100])
    time.sleep(0.2)
assert get('status', leader)['leader'].startswith(leader.ip + ':'), 'the leader has changed'
if down := sum(kind in ('host_down', 'hosts_silent') for kind, _, _ in alerts):
    leave(1, f'DEFECT: healthy hosts that could reach the leader were called down {down} times in a minute, with the alerts {sorted({key[0] for key in alerts})}')
leave(0, 'ok: no host was called down')
