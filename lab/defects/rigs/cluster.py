"""What these stories share: a controller and agents in a network and a mount namespace of their own, with files under TMPDIR.
Run them as root, from the project's root. A story exits 1 while its defect is there, 0 once it is gone, and 2 if it could not be set up."""
import atexit
import http.client
import json
import mmap
import os
import shlex
import shutil
import signal
import socket
import struct
import subprocess as sp
import sys
import tempfile
import time
import traceback


def cannot(why): print('SETUP FAILED:', why); sys.exit(2)
sys.excepthook = lambda *error: (traceback.print_exception(*error), cannot(error[1]))
if not os.environ.get('CLUSTER_INSIDE'):
    if sp.run(['unshare', '-nm', 'true'], check=False).returncode: cannot('it needs root, for a network and a mount namespace')
    os.execvpe('unshare', ['unshare', '-nm', sys.executable, '-Bu', *sys.argv], dict(os.environ, CLUSTER_INSIDE='1'))
import nbd

BIN = os.path.abspath(os.environ.get('TIDEWATER_BINARY', 'target/debug/tidewater'))
if not os.access(BIN, os.X_OK): cannot('set TIDEWATER_BINARY')
ROOT, MIB, IS_CONTROL = tempfile.mkdtemp(prefix='tw'), 1 << 20, 'control' in sys.argv
ENV = {'PATH': os.environ['PATH'], 'TIDEWATER_CONTROLLER': '127.0.0.1:7400', 'TIDEWATER_INSECURE': '1', 'TIDEWATER_SOAK': '0', 'TIDEWATER_ACCEPT_SHARED_DRIVE': 'true'}
LOG = os.open(f'{ROOT}/log', os.O_WRONLY | os.O_CREAT | os.O_APPEND)
started, mounts, hosts = [], [], []
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
def stop_all():
    for process in started[::-1]: process.kill(); process.wait()
@atexit.register
def clean():
    stop_all()
    for name in mounts: sp.run(['umount', '-l', f'{ROOT}/{name}'], check=False)
    if os.environ.get('RIG_LOGS'): sp.run(f'mkdir -p $RIG_LOGS; cp {ROOT}/log {ROOT}/*.log $RIG_LOGS', shell=True, capture_output=True, check=False)
    shutil.rmtree(ROOT, ignore_errors=True)
def verdict(is_defective, defect, otherwise=''):
    print('DEFECT: ' + defect if is_defective else 'ok: ' + otherwise); sys.exit(int(bool(is_defective)))

def sh(line, check=True):
    done = sp.run(line, shell=True, cwd=ROOT, env=ENV, stdin=sp.DEVNULL, capture_output=True, text=True, check=False)
    done.said = ' '.join((done.stdout + done.stderr).replace(ROOT, '').split())
    if check and done.returncode: cannot(f'{line} exits {done.returncode}: {done.said}')
    return done
def spawn(line):
    started.append(sp.Popen(['setpriv', '--pdeathsig', 'KILL', *shlex.split(line)], cwd=ROOT, env=ENV, stdin=sp.DEVNULL, stdout=LOG, stderr=sp.STDOUT))
    return started[-1]
def run(line, seconds=90): return sh(f'timeout {seconds} {BIN} {line}', False)
def tw(line): return json.loads(sh(f'timeout 90 {BIN} {line} --json').stdout or 'null')
def api(method, path, body=None, headers=None):
    if headers is None:
        headers = {}
    link = http.client.HTTPConnection(ENV['TIDEWATER_CONTROLLER'], timeout=60)
    link.request(method, path, body and json.dumps(body), {'Content-Type': 'application/json', **headers})
    reply = link.getresponse()
    return reply.status, reply.read().decode()
def until(test, seconds):
    end = time.monotonic() + seconds
    while not (value := test()) and time.monotonic() < end: time.sleep(0.1)
    return value
def await_(what, test, seconds=60): return until(test, seconds) or cannot(f'waited in vain for {what}')

def mount(name, source): sh(f'mkdir {name} && mount {source} {name}'); mounts.append(name)
def agent(name, options='', size=None, rack=None, ip='127.0.0.1', prefix=''):
    "With a size, the host has a file system of its own."
    if size: mount(name, f'-t tmpfs -o size={size} none')
    hosts.append(name)
    return spawn(f'{prefix} {BIN} agent --name {name} --rack {rack or "r" + name} --data {ROOT}/{name}/data --listen {ip}:{7500 + len(hosts)} --nbd {ip}:{7600 + len(hosts)} {options}')
def network(names):
    "Gives each host a network namespace at 10.9.0.N, on a port of one switch that has its name. Returns the prefix that enters each."
    ENV['TIDEWATER_CONTROLLER'], enter = '10.9.0.100:7400', {}
    sh('ip link add switch type bridge && ip address add 10.9.0.100/24 dev switch && ip link set switch address 02:00:00:00:00:01 up')
    for number, name in enumerate(names, 1):
        pid = spawn('unshare -n sleep 900').pid; enter[name] = f'nsenter -n -t {pid}'
        await_('a namespace', lambda pid=pid: os.readlink(f'/proc/{pid}/ns/net') != os.readlink('/proc/self/ns/net'))
        sh(f'ip link add {name} type veth peer name eth0 netns {pid} && ip link set {name} mtu 9000 master switch up && ip link set switch mtu 1500')
        sh(f'{enter[name]} sh -c "ip link set lo up && ip address add 10.9.0.{number}/24 dev eth0 && ip link set eth0 mtu 9000 gso_max_segs 1 up"')
    return enter
def start(prefix=''):
    spawn(f'{prefix} {BIN} controller --listen {ENV["TIDEWATER_CONTROLLER"]} --store {ROOT}/store')
    await_('the hosts', lambda: (it := run('host list --json')).returncode == 0 and sum(host['up'] for host in json.loads(it.stdout)) == len(hosts))
def show(disk): return tw(f'disk show {disk}')
def image(disk, role='owner'): return await_(f'the path of {disk}', lambda: next((copy['path'] for copy in show(disk)['copies'] if copy['role'] == role), None))
def connect(disk): guest = nbd.NBD(); guest.connect_uri(show(disk)['attach_uri']); return guest
def create(disk, host, size_mib, data_mib=None):
    "Makes a disk that is full of data, or has that much at its start."
    tw(f'disk create {disk} --host {host} --size {size_mib}M'); guest, data_mib = connect(disk), size_mib if data_mib is None else data_mib
    for at in range(data_mib): guest.pwrite(os.urandom(MIB), at * MIB)
    guest.flush(); guest.shutdown()
    await_(f'a report of {disk}', lambda: (show(disk)['allocated_bytes'] or 0) >= data_mib * MIB)
def protect(disk, host):
    tw(f'standby add {disk} --to {host} --sync'); await_('the standby', lambda: (it := show(disk)['standby'])['state'] == 'current' and it['can_promote'])
IMPORTS = f'--allow-import {ROOT}'
sh('ip link set lo up')
if not any(path.startswith('/dev/shm/') for path in (ROOT, BIN, os.getcwd())): sh('mount -t tmpfs none /dev/shm')  # Agents keep files there.

class Guest:
    "A vhost-user guest with one queue of 16 entries. It accepts only VIRTIO_F_VERSION_1, so its used ring ends at END with no event word."
    AVAILABLE, USED, END, BASE = 256, 292, 424, 1 << 40
    def __init__(self, path):
        file = os.memfd_create('ram'); os.ftruncate(file, MIB); self.ram, self.count = mmap.mmap(file, MIB), 0
        self.kick, call, self.link = os.eventfd(0), os.eventfd(0), socket.socket(socket.AF_UNIX)
        self.link.settimeout(10); self.link.connect(path)
        def send(kind, layout='', *values, fds=()):
            body = struct.pack('<' + layout, *values); socket.send_fds(self.link, [struct.pack('<III', kind, 1, len(body)) + body], fds)
        def ask(kind): send(kind); self.link.recv(20, socket.MSG_WAITALL)
        ask(1); ask(15); send(16, 'Q', 0); send(3); send(2, 'Q', 1 << 32 | 1 << 30)
        send(5, 'IIQQQQ', 1, 0, 0, MIB, self.BASE, 0, fds=[file]); send(8, 'II', 0, 16); send(10, 'II', 0, 0)
        send(9, 'IIQQQQ', 0, 0, self.BASE, self.BASE + self.USED, self.BASE + self.AVAILABLE, 0)
        send(13, 'Q', 0, fds=[call]); send(12, 'Q', 0, fds=[self.kick]); send(18, 'II', 0, 1); ask(1)
    def request(self, kind, length):
        struct.pack_into('<IIQB', self.ram, 4096, kind, 0, 0, 255)
        for index, part in enumerate([(4096, 16, 1), (8192, length, 3), (4112, 1, 2)]): struct.pack_into('<QIHH', self.ram, 16 * index, *part, index + 1)
        self.count += 1; struct.pack_into('<H', self.ram, self.AVAILABLE + 2, self.count); os.eventfd_write(self.kick, 1)
        if not until(lambda: self.ram[self.USED + 2] == self.count, 10) or self.ram[4112]: cannot('a request failed')
        return self.ram[8192:8192 + length]
