"""Additions to rig.py for stories about large disks, large registries and versions.

A story exits 1 while its defect is there, 0 once it is gone, and 2 if the story itself could not be set up."""
import json, os, random, resource, signal, subprocess as sp, sys, threading, time, traceback
import nbd; from rigs import rig
from rigs.releases import previous_binary, version_9_binary, version_10_binary
from rigs.rig import BIN, ENV, IP, ROOT, agents, conn, log, spawn, tw, until, uri
KIB, MIB, GIB, TIB = (1 << n for n in (10, 20, 30, 40))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

def keep_logs():
    if os.environ.get('RIG_LOGS'): sp.run(f'mkdir -p $RIG_LOGS; cp {ROOT}/*.log $RIG_LOGS', shell=True)
def setup_failed(*error):
    traceback.print_exception(*error); print('SETUP FAILED', flush=True); keep_logs(); rig.clean(); os._exit(2)
sys.excepthook = setup_failed
def verdict(is_defective, defect, otherwise):
    keep_logs(); print('DEFECT: ' + defect if is_defective else 'ok: ' + otherwise, flush=True); sys.stdout.flush(); rig.clean(); os._exit(int(bool(is_defective)))

controllers = {}
def controller(*flags, number=0, store=None, binary=BIN):
    controllers[number] = spawn([binary, 'controller', '--listen', f'{IP}:{7400 + number}', '--store', store or f'{ROOT}/ctl', *flags], f'ctl{number}')
    return controllers[number]
def agent(name, *flags, binary=BIN, rack=None):
    n = agents[name]['n'] if name in agents else len(agents)
    p = spawn([binary, 'agent', '--name', name, '--rack', rack or 'r' + name, '--data', f'{ROOT}/{name}', '--listen', f'{IP}:{7500+n}', '--nbd', f'{IP}:{7600+n}', *flags], name)
    agents[name] = dict(p=p, n=n); return p
def hosts_up(*names, seconds=30):
    assert until(lambda: set(names) <= {h['name'] for h in tw('host list') if h['up']}, seconds, 0.1), 'hosts are not up'
def start(names, *flags):
    controller(*flags)
    for name in names.split(): agent(name, '--reserve', '8M')
    hosts_up(*names.split())
def kill(process): process.kill(); process.wait()
def restart(name, binary=BIN): kill(agents[name]['p']); agent(name, '--reserve', '8M', binary=binary)
def run(line, timeout=60, binary=BIN):
    "Runs a command. The result's `returncode` is None if it had not ended after `timeout`."
    try: return sp.run([binary, *line.split(), '--json'], env=ENV, capture_output=True, text=True, timeout=timeout)
    except sp.TimeoutExpired: return sp.CompletedProcess(line, None, '', '')
def disk(name): return tw(f'disk show {name}')
def alerts(): return [(a['kind'], a.get('disk'), a['message']) for a in tw('alerts')]
def is_current(name): return (disk(name)['standby'] or {}).get('state') == 'current'
def current(name, seconds=60): assert until(lambda: is_current(name), seconds, 0.1), disk(name)
def ext4(name, size='256M'):
    "Gives the host `name` an ordinary ext4 file system, with blocks of 4 KiB."
    os.makedirs(f'{ROOT}/{name}')
    sp.run(f'truncate -s {size} {ROOT}/{name}.img && mkfs.ext4 -q -b 4096 {ROOT}/{name}.img && mount -o loop {ROOT}/{name}.img {ROOT}/{name}', shell=True, check=True)
    rig.mounts.append(f'{ROOT}/{name}')
def within(seconds, action):
    "Returns what `action` returns, the error that it raises, or 'no answer'."
    result = ['no answer']
    def work():
        try: result[0] = action()
        except nbd.Error as error: result[0] = error
    thread = threading.Thread(target=work, daemon=True); thread.start(); thread.join(seconds)
    return result[0]
def tmpfs(name, size):
    "Gives the host `name` a file system of its own, so that a story can never take more memory than that."
    os.makedirs(f'{ROOT}/{name}'); sp.run(['mount', '-t', 'tmpfs', '-o', f'size={size}', 'tmpfs', f'{ROOT}/{name}'], check=True)
    rig.mounts.append(f'{ROOT}/{name}')
def etcd(*flags):
    "Starts one member of etcd, and returns the store's address."
    spawn(['etcd', '--data-dir', f'{ROOT}/etcd', '--listen-peer-urls', f'http://{IP}:2380', '--initial-advertise-peer-urls', f'http://{IP}:2380',
           '--initial-cluster', f'default=http://{IP}:2380', '--listen-client-urls', f'http://{IP}:2379', '--advertise-client-urls', f'http://{IP}:2379', *flags], 'etcd')
    return f'etcd://{IP}:2379'
def etcdctl(line, input=None): return sp.run(f'ETCDCTL_API=3 etcdctl --endpoints {IP}:2379 {line}', shell=True, input=input, capture_output=True, text=True).stdout
def is_etcd_full(): return 'NOSPACE' in etcdctl('alarm list')
