"""Machines that really lose power. Each has its own network, /dev/shm and boot id, and drives with a volatile cache that can tear,
fail a flush, hang or have bad sectors (lab/defects/rigs/faulty_drive.c). Needs root, gcc, etcd and nftables. Run from a checkout's root."""
import atexit  # noqa: F401
import fcntl
import http.client
import json
import mmap
import os
import shutil  # noqa: F401
import signal
import ssl
import struct
import subprocess as sp
import sys
import threading
import time
import traceback
import uuid

if not os.environ.get('CLUSTER_INSIDE'):
    os.execvpe('unshare', ['unshare', '-n', '-m', '--propagation', 'private', sys.executable, '-u', *sys.argv], dict(os.environ, CLUSTER_INSIDE='1'))
import nbd

BIN, ROOT, now = os.path.abspath(os.environ['TIDEWATER_BINARY']), '/dev/shm/c', time.monotonic
ENV = dict(os.environ, TIDEWATER_INSECURE='1', TIDEWATER_ACCEPT_SHARED_DRIVE='true', TIDEWATER_SOAK='0', NO_COLOR='1', ETCDCTL_API='3')
START, MAIN, machines, settings = now(), os.getpid(), {}, {'tls': False}
def clock(): return round(now() - START, 5)
def say(*words): sys.stdout.write(f'{clock():7.2f} {time.strftime("%H:%M:%S")} ' + ' '.join(map(str, words)) + '\n')
def sh(line):
    done = sp.run(line, shell=True, check=False, env=ENV, capture_output=True, text=True)
    if done.returncode: raise RuntimeError(f'{line}: {done.stderr}')
    return done.stdout.strip()
sh(f'''set -e; mount -t tmpfs -o size=3200M none /dev/shm; mkdir {ROOT}; mount -t tmpfs none /mnt; mount --make-shared /mnt; mkdir -p /run/netns; mount -t tmpfs none /run/netns
    mkdir /mnt/c; mount --bind {ROOT} /mnt/c; mount --make-shared /mnt/c; ip link set lo up; ip link add hub type bridge; ip link set hub address 02:00:00:00:00:01
    ip addr add 10.9.0.254/24 dev hub; ip link set hub up; gcc -O2 -o {ROOT}/faulty_drive lab/defects/rigs/faulty_drive.c''')
ROOT = '/mnt/c'
def until(condition, seconds=30, step=0.1):
    end = now() + seconds
    while now() < end:
        try:
            if value := condition(): return value
        except (RuntimeError, nbd.Error): pass
        time.sleep(step)
def background(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True); thread.start(); return thread
def leave(code, line):
    if os.getpid() == MAIN:
        settings['leaving'] = True
        for m in machines.values():
            for d in m.drives: d['hung'] = 0
        for m in machines.values(): m.kill(); m.mounts.kill()
        if kept := os.environ.get('KEEP'): sp.run(f'mkdir -p {kept}; cp {ROOT}/*.log {kept}', shell=True, check=False)
        for m in machines.values():
            for d in m.drives: d.remove()
    print(line, flush=True); os._exit(code)
sys.excepthook = lambda *error: (traceback.print_exception(*error), leave(2, 'SETUP FAILED'))
signal.signal(signal.SIGTERM, lambda *_: leave(2, 'SETUP FAILED: ended'))

class Drive:
    FIELDS = ['cut', 'keep_percent', 'failing_flushes', 'bad_start', 'bad_end', 'delay_micros', 'hits', 'flushes', 'hung', 'unreadable', 'cut_at_flush', 'pid', 'read_delay_micros']  # noqa: RUF012
    def __init__(self, path, size, kind, options=''):
        self.dir, self.kind, self.size, self.loop, self.options = path, kind, size, None, options
        sh(f'mkdir {path}; truncate -s 4096 {path}.control; touch {path}.drive'); self.erase()
        with open(path + '.control', 'r+b') as f: self.control = mmap.mmap(f.fileno(), 4096)
        self.server = sp.Popen([f'{ROOT}/faulty_drive', path + '.backing', path + '.drive', path + '.control', '512'], stdout=sp.PIPE, start_new_session=True)
        assert self.server.stdout.readline(); self.mount()
    def erase(self):
        make = 'mkfs.xfs -fqK' if self.kind == 'xfs' else 'mkfs.ext4 -Fq -b 4096 -m 0 -E lazy_itable_init=0,lazy_journal_init=0'
        sh(f'truncate -s 0 {self.dir}.backing; truncate -s {self.size} {self.dir}.backing; {make} {self.dir}.backing')
    def __getitem__(self, field): return struct.unpack_from('Q', self.control, 8 * self.FIELDS.index(field))[0]
    def __setitem__(self, field, value): struct.pack_into('Q', self.control, 8 * self.FIELDS.index(field), value)
    def mount(self): sh(f'mount -t {self.kind} -o loop{",nouuid" * (self.kind == "xfs")}{self.options} {self.dir}.drive {self.dir}'); self.loop = True
    def unmount(self, seconds=20):
        if self.loop and not until(lambda: sp.run(['umount', self.dir], capture_output=True).returncode == 0, seconds, 0.05): raise RuntimeError(f'{self.dir} is busy')  # noqa: PLW1510
        self.loop = None; assert until(lambda: not sh(f'losetup -j {self.dir}.drive'), seconds)
    def place(self, path, offset):
        request = bytearray(struct.pack('QQIIII', offset, 1, 0, 0, 1, 0) + bytes(56))
        with open(path, 'rb') as f: fcntl.ioctl(f, 0xC020660B, request)
        logical, physical = struct.unpack_from('QQ', request, 32)
        return physical + offset - logical if struct.unpack_from('I', request, 20)[0] and physical else None
    def fill(self):
        fd, at, step = os.open(f'{self.dir}/filler', os.O_CREAT | os.O_WRONLY), 0, 64 << 20
        while step >= 4096:
            try: os.posix_fallocate(fd, at, step); at += step
            except OSError: step //= 2
        os.close(fd)
    def remove(self):
        if sp.run(['umount', self.dir], capture_output=True).returncode: sp.run(['umount', '-l', self.dir], capture_output=True)  # noqa: PLW1510
        sp.run(['umount', '-l', self.dir + '.drive'], capture_output=True); self.server.kill()  # noqa: PLW1510

def having(role): return [m for m in machines.values() if role in m.roles]
def addresses(role, port): return ','.join(f'{m.ip}:{port}' for m in having(role))
def certificate(role, name, address=None):
    out = f'{ROOT}/tls-{role}-{name}'
    if not os.path.exists(out): sh(f'{BIN} tls issue {ROOT}/ca --role {role} --name {name} --out {out}' + f' --address {address}' * bool(address))
    return out
def use_tls():
    settings['tls'] = True; del ENV['TIDEWATER_INSECURE']; sh(f'{BIN} tls init {ROOT}/ca'); tls = ENV['TIDEWATER_TLS'] = certificate('operator', 'op')
    c = settings['context'] = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT); c.check_hostname = False
    c.load_verify_locations(f'{tls}/ca-cert.pem'); c.load_cert_chain(f'{tls}/client-cert.pem', f'{tls}/client-key.pem')

class Machine:
    def __init__(self, name, roles='agent', size='400M', kind='ext4', drives=1, options=(), mount_options=''):
        self.name, self.roles, self.running, self.options, self.ip = name, roles.split(), {}, list(options), f'10.9.0.{len(machines) + 1}'
        self.drives, self.environment, self.index = [], {}, len(machines); machines[name] = self
        sh(f'''set -e; ip netns add {name}; ip link add v{name} type veth peer name eth0 netns {name}; ip link set v{name} master hub up
            ip -n {name} addr add {self.ip}/24 dev eth0; ip -n {name} link set eth0 up; ip -n {name} link set lo up''')
        self.nft('add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add chain ip cut out { type filter hook output priority 0; }')
        for n in range(drives): self.drives.append(Drive(f'{ROOT}/{name}{n or ""}', size, kind, mount_options))
        for d in self.drives[1:]: sh(f'mkdir {d.dir}/t; sync -f {d.dir}'); self.options += ['--drive', f'{d.dir}/t']
        self.dir = self.drives[0].dir; sh(f'mkdir {self.dir}.shm {self.dir}.sockets'); self.new_boot()
        script = f'mount --bind {self.dir}.shm /dev/shm; mount --bind {self.dir}.boot /proc/sys/kernel/random/boot_id; echo; exec cat'  # This namespace outlasts the agent.
        self.mounts, self.prefix = sp.Popen(['unshare', '-m', '--propagation', 'slave', 'sh', '-ec', script], stdin=sp.PIPE, stdout=sp.PIPE), []; assert self.mounts.stdout.readline()
    def new_boot(self): sh(f'rm -rf {self.dir}.shm/*; chmod 1777 {self.dir}.shm; echo {uuid.uuid4()} > {self.dir}.boot')
    def inside(self, line): return sh(f'nsenter --net=/run/netns/{self.name} {line}')
    def nft(self, rules): self.inside(f"nft '{rules}'")
    def drop(self, *others, chains=('in', 'out')):
        whom = '{ ' + ', '.join(m.ip for m in others) + ' }' if others else '0.0.0.0/0'
        self.nft('; '.join(f'add rule ip cut {c} ip {"saddr" if c == "in" else "daddr"} {whom} drop' for c in chains))
    def reconnect(self): self.nft('flush chain ip cut in; flush chain ip cut out')
    def command(self, role):
        tls = certificate('host' if role == 'agent' else 'controller', self.name, self.ip) if settings['tls'] else None
        flags, scheme = ['--tls', tls] if tls else [], 'https' if tls else 'http'
        if role == 'agent':
            return ['nsenter', f'--mount=/proc/{self.mounts.pid}/ns/mnt', *self.prefix,
                    BIN, 'agent', '--name', self.name, '--rack', getattr(self, 'rack', 'r' + self.name), '--data', f'{self.dir}/agent', '--listen', f'{self.ip}:7500', '--nbd', f'{self.ip}:7600',
                    '--vhost-dir', f'{self.dir}.sockets', *self.options, *flags]
        if role == 'controller':
            return [BIN, 'controller', '--listen', f'{self.ip}:7400', '--store', 'etcd://' + addresses('etcd', 2379) if having('etcd') else f'{self.dir}/store', *self.options, *flags]
        where = ['--data-dir', f'{self.dir}/etcd', '--advertise-client-urls', f'{scheme}://{self.ip}:2379', '--initial-cluster', ','.join(f'{m.name}={scheme}://{m.ip}:2380' for m in having('etcd'))]
        return [BIN, 'etcd-guard', *flags, *where, '--', 'etcd', '--name', self.name, *where, '--initial-advertise-peer-urls', f'{scheme}://{self.ip}:2380', '--listen-peer-urls', f'{scheme}://{self.ip}:2380',
                '--listen-client-urls', f'{scheme}://{self.ip}:2379', *(f'--cert-file {tls}/client-cert.pem --key-file {tls}/client-key.pem --client-cert-auth --client-cert-allowed-hostname controllers.tidewater.internal --trusted-ca-file {tls}/ca-cert.pem '
                  f'--peer-cert-file {tls}/client-cert.pem --peer-key-file {tls}/client-key.pem --peer-client-cert-auth --peer-cert-allowed-hostname controllers.tidewater.internal --peer-trusted-ca-file {tls}/ca-cert.pem'.split() if tls else [])]
    def start(self, *roles):
        ENV['TIDEWATER_CONTROLLER'] = addresses('controller', 7400)
        for role in roles or self.roles:
            if settings.get('leaving') or role in self.running and self.running[role].poll() is None: continue
            with open(f'{ROOT}/{self.name}-{role}.log', 'a') as log:
                self.running[role] = sp.Popen(['nsenter', f'--net=/run/netns/{self.name}', *self.command(role)], env=ENV | self.environment | {'GOMAXPROCS': '2'}, stdout=log, stderr=log, start_new_session=True)
    def signal(self, number, *roles):
        for role, p in list(self.running.items()):
            if (not roles or role in roles) and p.poll() is None: os.killpg(p.pid, number)
    def kill(self, *roles):
        self.signal(9, *roles)
        for p in [self.running.pop(role) for role in roles or list(self.running) if role in self.running]: p.wait()
    def pull_plug(self, keep_percent=0):
        self.signal(signal.SIGSTOP); time.sleep(0.003)
        for d in self.drives: d['keep_percent'] = keep_percent; d['cut'] = d['cut'] or 1
    def power_off(self, keep_percent=0):
        "Each sector in a drive's cache survives with that chance. Peers get no reset."
        self.pull_plug(keep_percent); self.drop(); self.kill()
        for d in self.drives: assert until(lambda: d['cut'] == 2, 10, 0.005); d.unmount(); d['cut'] = 0  # noqa: B023
        sp.run(f'nsenter --net=/run/netns/{self.name} ss -K -t state all', shell=True, check=False, capture_output=True); self.new_boot()
    def power_on(self):
        for d in self.drives: d.mount()
        self.reconnect(); self.start()
    def log(self, role='agent'): return open(f'{ROOT}/{self.name}-{role}.log', errors='replace').read()

def run(line, timeout=90): return sp.run([BIN, *line.split(), '--json'], env=ENV, capture_output=True, text=True, timeout=timeout)  # noqa: PLW1510
def tw(line):
    done = run(line)
    if done.returncode: raise RuntimeError(f'{line}: exit {done.returncode}: {done.stderr}')
    return json.loads(done.stdout)
def get(path, controller=None, timeout=2):
    for m in [controller] if controller else having('controller'):
        c = http.client.HTTPSConnection(m.ip, 7400, timeout=timeout, context=settings['context']) if settings['tls'] else http.client.HTTPConnection(m.ip, 7400, timeout=timeout)
        try:
            c.request('GET', path if path[0] == '/' else '/v1/' + path); answer = c.getresponse()
            if answer.status != 200: continue
            if path[0] == '/': return answer.read().decode()
            value = json.loads(answer.read()); return value['items'] if isinstance(value, dict) and 'items' in value else value
        except (OSError, ValueError, http.client.HTTPException): pass
        finally: c.close()
def start_all():
    for m in machines.values(): m.start()
    assert until(lambda: sum(h['up'] for h in get('hosts') or []) == len(having('agent')), 60), 'the hosts are not up'
def uri(host, export): return f'nbd{"s" * settings["tls"]}://{host.ip}:7600/{export}'
def ready(h, wait):
    end = now() + wait
    while h.aio_is_connecting() and now() < end: h.poll(50)
    if not h.aio_is_ready(): raise RuntimeError('no connection')
    return h
def open_uri(where, wait=5, tls=None, contexts=()):
    h = nbd.NBD(); h.set_strict_mode(0)
    if settings['tls']: h.set_tls_certificates(tls or ENV['TIDEWATER_TLS'])
    for context in contexts: h.add_meta_context(context)
    h.aio_connect_uri(where); return ready(h, wait)
def finish(h, cookie, wait=10):
    end = now() + wait
    while not h.aio_command_completed(cookie):
        if now() > end: raise RuntimeError('no answer')
        h.poll(50)
    return True
def read(h, length, offset, wait=10):
    buffer = nbd.Buffer(length); finish(h, h.aio_pread(buffer, offset), wait); return bytes(buffer.to_bytearray())
def read_all(h): return b''.join(read(h, min(1 << 20, h.get_size() - at), at) for at in range(0, h.get_size(), 1 << 20))
def put(h, data, offset, wait=10, flags=0): return finish(h, h.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset, flags=flags), wait)
