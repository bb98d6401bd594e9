"""A controller and agents in namespaces of their own. Each host has a large, sparse file system in memory, and its own /dev/shm.
Guests are `guest.c`, which checks every read. It needs root, gcc and up to 6 GiB of memory."""
import json
import os
import re
import signal
import subprocess as sp
import sys
import threading
import time
import traceback
import uuid

if not os.environ.get('LIFE_INSIDE'):
    os.execvpe('unshare', ['unshare', '-nm', '--propagation', 'private', sys.executable, '-Bu', *sys.argv], dict(os.environ, LIFE_INSIDE='1'))
import nbd

BIN, HERE, ROOT, START = os.path.abspath(os.environ['TIDEWATER_BINARY']), os.path.dirname(os.path.abspath(__file__)), '/mnt/c', time.time()
ENV = dict(os.environ, TIDEWATER_INSECURE='1', NO_COLOR='1', TIDEWATER_CONTROLLER='127.0.0.1:25400')
MIB, GIB, IS_CONTROL, hosts, guests, started = 1 << 20, 1 << 30, 'control' in sys.argv, {}, {}, []
def say(*words): sys.stdout.write(f'{time.time() - START:7.1f} {time.strftime("%H:%M:%S")} ' + ' '.join(map(str, words)) + '\n')
def sh(line):
    done = sp.run(line, shell=True, env=ENV, capture_output=True, check=False, text=True)
    if done.returncode: raise RuntimeError(f'{line}: {done.stderr}')
    return done.stdout.strip()
sh(f'''set -e; ip link set lo up; mount -t tmpfs none /mnt; mkdir {ROOT}; mount -t tmpfs -o size={os.environ.get("MEMORY", "6G")} none {ROOT}; mount --make-shared {ROOT}
    gcc -O2 -fno-strict-aliasing -o {ROOT}/guest {HERE}/guest.c''')
def leave(code, line):
    for p in started: p.kill()
    for p in started: p.wait()
    if kept := os.environ.get('KEEP'): sp.run(f'mkdir -p {kept}; cp {ROOT}/*.log {kept}', shell=True, check=False)
    for h in hosts.values(): sp.run(f'umount {h.dir} || umount -l {h.dir}; rm {h.backing}', shell=True, capture_output=True, check=False)
    print(line, flush=True); os._exit(code)
def verdict(is_defective, defect, otherwise): leave(int(bool(is_defective)), f'DEFECT: {defect}' if is_defective else f'ok: {otherwise}')
sys.excepthook = lambda *error: (traceback.print_exception(*error), leave(2, 'SETUP FAILED'))
signal.signal(signal.SIGTERM, lambda *_: leave(2, 'SETUP FAILED: ended'))
def spawn(args, log):
    with open(f'{ROOT}/{log}.log', 'a') as f: started.append(p := sp.Popen(args, env=ENV, stdin=sp.DEVNULL, stdout=f, stderr=f))
    return p
def log(name): return open(f'{ROOT}/{name}.log', errors='replace').read()
def until(condition, seconds=60, step=0.1):
    end = time.time() + seconds
    while time.time() < end:
        try:
            if value := condition(): return value
        except (RuntimeError, nbd.Error): pass
        time.sleep(step)
def background(function, *arguments): thread = threading.Thread(target=function, args=arguments, daemon=True); thread.start(); return thread
def run(line, timeout=600): return sp.run([BIN, *line.split(), '--json'], env=ENV, capture_output=True, check=False, text=True, timeout=timeout)
def tw(line):
    if (done := run(line)).returncode: raise RuntimeError(f'{line}: exit {done.returncode}: {done.stderr}')
    return json.loads(done.stdout)
def show(disk): return tw(f'disk show {disk}')
def alerts(): return [f'{a["kind"]}: {a["message"]}' for a in tw('alerts')]

class Host:
    def __init__(self, name, kind='xfs', size='16T', options='', making='', mounting=''):
        "The file system is sparse, so it may be far larger than the memory."
        self.name, self.kind, self.options, self.n, self.dir, self.backing = name, kind, options, len(hosts), f'{ROOT}/{name}', f'{ROOT}/{name}.backing'; hosts[name], self.mounting = self, mounting
        make = {'xfs': 'mkfs.xfs -fqK -l size=64m', 'ext4': 'mkfs.ext4 -Fq -T default -m 0 -N 20000 -J size=64 -E nodiscard,lazy_itable_init=0'}[kind]
        sh(f'mkdir {self.dir} {self.dir}.shm {self.dir}.sockets; truncate -s {size} {self.backing}; {make} {making} {self.backing}'); self.size = size; self.mount(); self.new_boot()
        script = f'mount --bind {self.dir}.shm /dev/shm; mount --bind {self.dir}.boot /proc/sys/kernel/random/boot_id; echo; exec cat'
        self.mounts = sp.Popen(['unshare', '-m', '--propagation', 'slave', 'sh', '-ec', script], stdin=sp.PIPE, stdout=sp.PIPE); started.append(self.mounts); assert self.mounts.stdout.readline(); self.start()
    def mount(self):
        sh(f'mount -t {self.kind} -o loop,discard{",nouuid" * (self.kind == "xfs")}{self.mounting} {self.backing} {self.dir}'); sp.run(f'losetup --direct-io=on $(findmnt -no SOURCE {self.dir})', shell=True, capture_output=True, check=False)
    def new_boot(self): sh(f'rm -rf {self.dir}.shm/*; chmod 1777 {self.dir}.shm; echo {uuid.uuid4()} > {self.dir}.boot')
    def start(self):
        self.p = spawn(f'nsenter --mount=/proc/{self.mounts.pid}/ns/mnt {BIN} agent --name {self.name} --rack r{self.name} --data {self.dir}/agent --listen 127.0.0.1:{25500 + self.n} --nbd 127.0.0.1:{25600 + self.n} --vhost-dir {self.dir}.sockets --reserve 64M {self.options}'.split(), self.name)
    def kill(self): self.p.kill(); self.p.wait()
    def stop(self): self.p.terminate(); self.p.wait()
def start(options=''):
    p = spawn(f'{BIN} controller --listen 127.0.0.1:25400 --store {ROOT}/store {options}'.split(), 'controller'); assert until(lambda: sum(h['up'] for h in tw('host list')) == len(hosts)); return p
def connect(disk, host=None):
    h = nbd.NBD(); h.connect_uri(f'nbd://127.0.0.1:{25600 + hosts[host].n}/follow/{disk}' if host else show(disk)['attach_uri']); return h
def current(disk, seconds=300): assert until(lambda: show(disk)['standby']['state'] == 'current', seconds, 0.3), show(disk)['standby']

class Guest:
    def __init__(self, disk, host, options, plain=False):
        self.disk, self.host, self.plain = disk, hosts[host], plain; self.attach()
        self.p = spawn([f'{ROOT}/guest', f'{ROOT}/{disk}.endpoint', *options.split(), f'seed={len(guests) + 1}'], 'guest-' + disk); guests[disk] = self
    def attach(self):
        it = self.plain or tw(f'disk attach {self.disk} --host {self.host.name} --new')
        with open(f'{ROOT}/{self.disk}.endpoint', 'w') as f: f.write(f'tcp 127.0.0.1 {25600 + self.host.n} follow/{self.disk}' if self.plain else f'unix {it["nbd_socket"]} {it["nbd_export"]}')
    def lines(self, *kinds): return [l for l in log('guest-' + self.disk).splitlines() if l.startswith(kinds)]
    def stats(self): return {k: float(v) for k, v in re.findall(r'(\w+)=(\S+)', (self.lines('STATS', 'AUDITED') or [''])[-1])}
    def pause(self): self.p.send_signal(signal.SIGUSR2)
def timed(line):
    began, done = time.time(), run(line); say(f'{line}: exit {done.returncode} after {time.time() - began:.1f} s', done.stderr[-300:].strip() * bool(done.returncode)); return done
