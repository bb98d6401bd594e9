"""A controller and hosts that each have a network namespace and a file system of their own, so that they can be cut off, slowed and rebooted.
Run as root from the project's root. A host with `drive=True` is on the faulty drive of rigs/drive.py, and any other is on a tmpfs."""
import atexit
import json
import os
import shlex
import signal
import subprocess as sp
import sys
import time
from pathlib import Path

# A rig that was imported first may have made only a mount namespace, and the bridge below must never be the machine's.
if not os.environ.get('CORE_INSIDE'):
    os.execvpe('unshare', ['unshare', '-nm', '--propagation', 'private', 'sh', '-c', 'mount -t tmpfs -o size=3G none /dev/shm && ip link set lo up && exec "$@"', '-', sys.executable, '-Bu', *sys.argv], dict(os.environ, DRIVE_INSIDE='1', CORE_INSIDE='1'))
import nbd

from rigs import drive, power, rig, units
from rigs.drive import Drive, sh, verdict  # noqa: F401

BIN, ROOT, MIB, IS_CONTROL, T0 = rig.BIN, rig.ROOT, 1 << 20, 'control' in sys.argv, time.time()
ENV = dict(os.environ, TIDEWATER_CONTROLLER='10.9.0.100:7400', TIDEWATER_INSECURE='1', TIDEWATER_ACCEPT_SHARED_DRIVE='true', TIDEWATER_SOAK='0', NO_COLOR='1')
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
sh('ip link add switch type bridge && ip address add 10.9.0.100/24 dev switch && ip link set switch address 02:00:00:00:00:01 up')
H, spare_buffers = {}, {}
def say(*words): print(time.strftime('%H:%M:%S', time.gmtime()) + f'.{int(time.time() % 1 * 1000):03}', *words, flush=True)
def spawn(words, log, env=None):
    out = open(f'{ROOT}/{log}.log', 'a'); rig.procs.append(sp.Popen(words, env=env or ENV, stdin=sp.DEVNULL, stdout=out, stderr=out)); return rig.procs[-1]  # noqa: SIM115
def run(line, seconds=90):
    done = sp.run(['timeout', str(seconds), BIN, *shlex.split(line)], env=ENV, capture_output=True, text=True)  # noqa: PLW1510
    done.said = ' '.join((done.stdout + done.stderr).split()); return done
def tw(line, seconds=90):
    done = run(line + ' --json', seconds)
    if done.returncode: raise RuntimeError(f'{line} exits {done.returncode}: {done.said}')
    return json.loads(done.stdout or 'null')
def until(test, seconds, step=0.1):
    end = time.time() + seconds
    while True:
        try: value = test()
        except RuntimeError: value = None
        if value or time.time() > end: return value
        time.sleep(step)
def await_(what, test, seconds=60):
    value = until(test, seconds); assert value, f'waited in vain for {what}'; return value
def show(disk): return tw(f'disk show {disk}')
def owner(shown): return next(copy['host'] for copy in shown['copies'] if copy['role'] == 'owner')
def alerts(): return sorted({alert['kind'] for alert in tw('alerts')})
def log(name): return open(f'{ROOT}/{name}.log', errors='replace').read()
def in_sync(disk): return (it := show(disk)['standby']) and it['state'] == 'current' and it['can_promote']
class Controller:
    name = 'ctl'
    def __init__(self, options): self.options = options; self.boot()
    def boot(self): self.p = spawn([BIN, 'controller', '--listen', '10.9.0.100:7400', '--store', f'{ROOT}/store', *self.options.split()], 'ctl')
    def kill(self): self.p.kill(); self.p.wait()
class Extra:
    "A further drive of a host, which can fail too."
    def __init__(self, name, kind, size='400M'):
        self.drive = Drive(name, size, kind); self.dir = self.drive.dir + '/tidewater'; os.mkdir(self.dir); sh(f'sync -f {self.dir}')
class Host:
    def __init__(self, name, options='', drive=False, size='700M', kind='ext4', binary=None, env=None, rack=None, wrap='', more=(), replays=False):
        self.name, self.options, self.binary, self.env, self.rack = name, options, binary or BIN, dict(ENV, **(env or {})), rack or 'r' + name
        self.ip, self.dir = f'10.9.0.{len(H) + 1}', f'{ROOT}/{name}'; H[name] = self
        pid = spawn(['unshare', '-n', 'sleep', '3000'], 'ns').pid; self.enter = f'nsenter -n -t {pid}'
        await_('a namespace', lambda: os.readlink(f'/proc/{pid}/ns/net') != os.readlink('/proc/self/ns/net'))
        sh(f'ip link add {name} type veth peer name eth0 netns {pid} && ip link set {name} master switch up')
        self.sh(f'ip link set lo up && ip address add {self.ip}/24 dev eth0 && ip link set eth0 up && nft add table ip f && nft add chain ip f i "{{ type filter hook input priority 0; }}"')
        self.drive = Drive(name, size, kind) if drive else None
        if not drive: sh(f'mkdir {self.dir} {self.dir}.files && mount -t tmpfs -o size={size} none {self.dir}.files'); rig.mounts.extend([self.dir, self.dir + '.files'])
        self.wrap, self.more = wrap, [Extra(f'{name}{n + 2}', it) for n, it in enumerate(more)]
        if replays:
            self.units = units.Units(name, lambda: getattr(self, 'p', None), self.boot, [self.dir, *(it.dir for it in self.more)]); self.env.update(rig.more_env[name])
        self.is_mounted = bool(drive); self.boot()
    def sh(self, line): return sh(f'{self.enter} sh -c {shlex.quote(line)}')
    def boot(self, has_all_drives=True):
        for it in self.more:
            if has_all_drives and not it.drive.loop: it.drive.mount()
        if not self.is_mounted: self.drive.mount() if self.drive else sh(f'mount --bind {self.dir}.files {self.dir}')
        self.is_mounted = True
        self.p = spawn([*self.enter.split(), *self.wrap.split(), self.binary, 'agent', '--name', self.name, '--rack', self.rack, '--data', self.dir, '--listen', f'{self.ip}:7500', '--nbd', f'{self.ip}:7600', *[f'--drive={it.dir}' for it in self.more], *self.options.split()], self.name, self.env)
    def kill(self): self.p.kill(); self.p.wait()
    def stop(self): self.p.terminate(); self.p.wait()
    def power_off(self, keep_percent=0):
        self.p.send_signal(signal.SIGSTOP)
        for it in self.more: it.drive['keep_percent'] = keep_percent; it.drive['cut'] = 1; await_('the cut', lambda: it.drive['cut'] == 2)  # noqa: B023
        if self.drive: self.drive['delay_micros'] = 0; self.drive.cut_power(self.p, keep_percent); self.drive['hung'] = 0
        else: self.kill(); power.erase_memory_of_mount(self.dir); sh(f'umount -l {self.dir}')
        for it in self.more: power.erase_memory_of_mount(it.drive.dir); it.drive.unmount(); it.drive['cut'] = 0
        self.is_mounted = False
    def deafen(self, ip=None): self.sh(f'nft add rule ip f i iif eth0 {"ip saddr " + ip if ip else ""} drop')
    def cap(self, rate): self.sh(f'tc qdisc replace dev eth0 root tbf rate {rate} burst 128k latency 50ms')
    def lose(self, percent): self.sh(f'nft add rule ip f i iif eth0 numgen random mod 100 lt {percent} drop')
    def mend(self): self.sh('nft flush chain ip f i; tc qdisc del dev eth0 root; true')
    def connect(self, export, seconds=10):
        end = time.time() + seconds
        while time.time() < end:
            try:
                h = nbd.NBD(); h.aio_connect_uri(f'nbd://{self.ip}:7600/{export}')
                while h.aio_is_connecting() and time.time() < end: h.poll(50)
                if h.aio_is_ready(): return h
            except nbd.Error: pass
            time.sleep(0.1)
def start(options=''):
    controller = Controller(options); await_('the hosts', lambda: sum(host['up'] for host in tw('host list')) == len(H)); return controller
def wait_for(h, cookie, seconds):
    end = time.time() + seconds
    while not h.aio_command_completed(cookie):
        if time.time() > end: raise TimeoutError()
        h.poll(100)
def read_all(h, seconds=60):
    size, out = h.get_size(), bytearray()
    for at in range(0, size, 4 * MIB):
        # Debian 12's libnbd never frees a buffer, so each is used again, unless its read has not ended.
        length = min(4 * MIB, size - at); part = spare_buffers.pop(length, None) or nbd.Buffer(length)
        wait_for(h, h.aio_pread(part, at), seconds); out += part.to_bytearray(); spare_buffers[length] = part
    return out
def fill(h, mib):
    data = bytearray(os.urandom(mib * MIB))
    for at in range(0, len(data), MIB): h.pwrite(bytes(data[at:at + MIB]), at)
    h.flush(); return data
def wrong_blocks(found, wanted): return [at // 4096 for at in range(0, len(wanted), 4096) if found[at:at + 4096] != wanted[at:at + 4096]]
def copies(disk): return [(it['host'], it['role']) for it in show(disk)['copies']]
def image(disk, host): return next(it['path'] for it in show(disk)['copies'] if it['host'] == host)
def flip(host, path, offset):
    "Changes a byte of a file as a drive would: beneath the file system, so that no time changes."
    with open(host.drive.backing, 'r+b') as device:
        device.seek(host.drive.place(path, offset)); byte = device.read(1)[0]; device.seek(-1, 1); device.write(bytes([byte ^ 1]))
def holders(block):
    "The files of any copy that hold these bytes."
    import glob
    def holds(path):
        try: return bytes(block) in Path(path).read_bytes()
        except OSError: return False
    return [f'{name}:{os.path.basename(path)}' for name, host in H.items() for at in [host, *host.more] for path in glob.glob(f'{at.dir}/copies/*/*') if holds(path)]
def read_disk(host, export, seconds=30):
    "All of a disk, or None if it is not served in time. A connection that is dropped is made again."
    end = time.time() + seconds
    while time.time() < end:
        try:
            if h := host.connect(export, end - time.time()): return read_all(h, max(1, end - time.time()))
        except (nbd.Error, TimeoutError): time.sleep(0.2)
def drives(host): return tw(f'host drives {host.name}')
@atexit.register
def end_hangs():
    "An agent cannot end while its drive hangs."
    for it in drive.drives: it['hung'] = 0
sys.excepthook = lambda *error: (end_hangs(), drive.setup_failed(*error))
def on_first_drive(host, *lines):
    "Gives these orders while the host's other drives are cordoned."
    await_('all drives', lambda: sum(bool(it['id']) for it in drives(host)) > len(host.more))
    for it in host.more: tw(f'host cordon {host.name} --drive {it.dir}')
    for line in lines: tw(line)
    time.sleep(1)
    for it in host.more: tw(f'host uncordon {host.name} --drive {it.dir}')
