"""What these stories share: a controller, agents and checked guests in a network and a mount namespace of their own, with files under TMPDIR.
Run a story as root, from the project's root. It exits 1 while its defect is there, 0 once it is gone, and 2 if it could not be set up."""
import atexit
import json
import os
import random
import shlex
import shutil
import signal
import struct
import subprocess as sp
import sys
import tempfile
import threading
import time
import traceback


def leave(code): sys.stdout.flush(); clean(); os._exit(code)
def cannot(why): print('SETUP FAILED:', why); leave(2)
if not os.environ.get('HOSTS_RIG_INSIDE'):
    if sp.run(['unshare', '-nm', 'true'], check=False).returncode: print('SETUP FAILED: it needs root'); sys.exit(2)
    os.execvpe('unshare', ['unshare', '-nm', sys.executable, '-Bu', *sys.argv], dict(os.environ, HOSTS_RIG_INSIDE='1'))
import nbd

BIN = os.path.abspath(os.environ.get('TIDEWATER_BINARY', 'target/debug/tidewater'))
ROOT, MIB, IS_CONTROL = tempfile.mkdtemp(prefix='tw'), 1 << 20, 'control' in sys.argv
ENV = {'PATH': os.environ['PATH'] + ':/usr/sbin:/sbin', 'TIDEWATER_CONTROLLER': '127.0.0.1:7400', 'TIDEWATER_INSECURE': '1', 'TIDEWATER_SOAK': '0', 'TIDEWATER_ACCEPT_SHARED_DRIVE': 'true', 'ETCDCTL_API': '3'}
started, mounts, hosts, agents, BEGAN = [], [], [], {}, time.monotonic()
@atexit.register
def clean():
    for process in started[::-1]: process.kill()
    for process in started: process.wait()
    for name in mounts[::-1]: sp.run(['umount', '-l', f'{ROOT}/{name}'], check=False, stderr=sp.DEVNULL)
    if os.environ.get('KEEP_LOGS'): sp.run(f'mkdir -p "$KEEP_LOGS"; cp {ROOT}/*.log "$KEEP_LOGS"', shell=True, check=False)
    shutil.rmtree(ROOT, ignore_errors=True)
sys.excepthook = lambda *error: (traceback.print_exception(*error), cannot(error[1]))
signal.signal(signal.SIGTERM, lambda *_: leave(2))
if not os.access(BIN, os.X_OK): cannot('set TIDEWATER_BINARY')
def verdict(is_defective, defect, otherwise=''): print('DEFECT: ' + defect if is_defective else 'ok: ' + otherwise); leave(int(bool(is_defective)))
def say(*words): print(f'[{time.monotonic() - BEGAN:5.1f}]', *(str(word).replace(ROOT, '') for word in words))

def sh(line, check=True):
    done = sp.run(line, shell=True, cwd=ROOT, env=ENV, stdin=sp.DEVNULL, capture_output=True, text=True, check=False)
    done.said = ' '.join((done.stdout + done.stderr).replace(ROOT, '').split())
    if check and done.returncode: cannot(f'{line} exits {done.returncode}: {done.said}')
    return done
def spawn(line, name, log=None):
    log = log or open(f'{ROOT}/{name}.log', 'a')  # noqa: SIM115
    started.append(sp.Popen(['setpriv', '--pdeathsig', 'KILL', *shlex.split(line)], cwd=ROOT, env=ENV, stdin=sp.DEVNULL, stdout=log, stderr=sp.STDOUT))
    return started[-1]
def run(line, seconds=90): return sh(f'timeout {seconds} {BIN} {line}', False)
def tell(line, seconds=90): done = run(line, seconds); say(f'{line}: exit {done.returncode}: {done.said[-1500:]}'); return done
def tw(line): return json.loads(sh(f'timeout 90 {BIN} {line} --json').stdout or 'null')
def until(test, seconds):
    end = time.monotonic() + seconds
    while not (value := test()) and time.monotonic() < end: time.sleep(0.2)
    return value
def await_(what, test, seconds=60): return until(test, seconds) or cannot(f'waited in vain for {what}')

def mount(name, source): sh(f'mkdir -p {name} && mount {source} {name}'); mounts.append(name)
def drive(name, size='1G', kind='ext4', options='defaults'):
    "Makes a file system in the file NAME.img, and mounts it at NAME."
    sh(f'truncate -s {size} {name}.img && mkfs.{kind} -q {"-m 0" * (kind == "ext4")} {name}.img'); mount(name, f'-o loop,{options} {name}.img')
def agent(name, options='', prefix='', log=None, data=None, ip='127.0.0.1'):
    if name not in hosts: hosts.append(name)
    number = hosts.index(name) + 1
    agents[name] = spawn(f'{prefix} {BIN} agent --name {name} --rack r{name} --data {ROOT}/{data or name + "/data"} --listen {ip}:{7500 + number} --nbd {ip}:{7600 + number} {options}', name, log)
    return agents[name]
def stop(name, how=signal.SIGTERM): agents[name].send_signal(how); agents[name].wait(60)
def etcd(options=''):
    process = spawn(f'etcd --data-dir {ROOT}/etcd --listen-client-urls http://127.0.0.1:2379 --advertise-client-urls http://127.0.0.1:2379 --listen-peer-urls http://127.0.0.1:2380 {options}', 'etcd')
    await_('etcd', lambda: sh('etcdctl endpoint health', False).returncode == 0)
    return process
def hosts_up(): return (it := run('host list --json')).returncode == 0 and sum(host['up'] for host in json.loads(it.stdout)) == len(hosts)
def start(options='', store=None, prefix='', log=None):
    process = spawn(f'{prefix} {BIN} controller --listen {ENV["TIDEWATER_CONTROLLER"]} --store {store or ROOT + "/store"} {options}', 'controller', log)
    await_('the hosts', hosts_up)
    return process
def show(disk): return tw(f'disk show {disk}')
def alerts(): return json.loads(run('alerts --json').stdout or '[]')
def create(disk, host, size_mib=64, options=''): tw(f'disk create {disk} --host {host} --size {size_mib}M {options}')
def protect(disk, host, mode='--sync'):
    tw(f'standby add {disk} --to {host} {mode}')
    await_('the standby', lambda: (it := show(disk)['standby'])['state'] == 'current' and (it['can_promote'] or not mode))
def connect(uri): link = nbd.NBD(); link.set_uri_allow_local_file(True); link.connect_uri(uri); return link
def follow(disk, host): return f'nbd://127.0.0.1:{7601 + hosts.index(host)}/follow/{disk}'

class Guest(threading.Thread):
    "Writes and flushes one numbered block after another, and remembers which were confirmed."
    def __init__(self, uri, blocks=4096, pause=0.01):
        super().__init__(daemon=True)
        self.link, self.blocks, self.pause, self.flushed, self.count, self.errors = connect(uri), blocks, pause, {}, 0, []
        self.answered, self.worst, self.is_stopped = time.monotonic(), 0, False
        self.start()
    def run(self):
        number = 0
        while not self.is_stopped and not self.link.aio_is_dead() and not self.link.aio_is_closed():
            block, number = random.randrange(self.blocks), number + 1
            try:
                self.link.pwrite(struct.pack('<QQ', block, number) * 256, block * 4096); self.link.flush()
                self.flushed[block] = number; self.count += 1
            except nbd.Error as error: self.errors.append(error.errno); time.sleep(0.2)
            self.worst, self.answered = max(self.worst, self.waiting()), time.monotonic()
            time.sleep(self.pause)
    def waiting(self): return time.monotonic() - self.answered
    def end(self):
        self.is_stopped = True; self.join(10)
        if not self.is_alive(): self.link = None
    def lost(self, uri):
        "The blocks that lack their last flushed write."
        data = connect(uri).pread(self.blocks * 4096, 0)
        return [block for block, number in list(self.flushed.items()) if struct.unpack_from('<QQ', data, block * 4096)[1] < number]
    def __str__(self): return f'{self.count} flushes, {len(self.errors)} errors {set(self.errors) or ""}, worst wait {self.worst:.1f} s, ' + (f'waits for {self.waiting():.1f} s' if self.is_alive() else 'ended')

sh('ip link set lo up')
if not any(path.startswith('/dev/shm/') for path in (ROOT, BIN, os.getcwd())): sh('mount -t tmpfs none /dev/shm')  # Agents keep files there.
