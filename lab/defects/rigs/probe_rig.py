"""Short words for directed runs on cluster_rig.py."""
from rigs.cluster_rig import *

# isort: split
import collections
import errno  # noqa: F401
import random  # noqa: F401
import re  # noqa: F401
import shlex

from rigs import vguest  # noqa: F401

MIB, counts, failures = 1 << 20, collections.Counter(), collections.Counter()
def check(promise, holds, what, *evidence):
    counts[promise] += 1; failures[promise] += not holds
    say('held  ' if holds else 'FAILED', promise, what, *([] if holds and not os.environ.get('VERBOSE') else [str(e)[:900] for e in evidence])); return holds
class Answer:
    def __init__(self, done):
        self.code, self.errors = done.returncode, done.stderr.strip()[-400:]
        try: self.value = json.loads(done.stdout)
        except ValueError: self.value = done.stdout
    def __repr__(self): return f'<exit {self.code}: {self.errors or str(self.value)[:500]}>'
def ask(line, timeout=60):
    "Runs a command. Its code is None if it has not ended in time."
    try: return Answer(sp.run([BIN, *shlex.split(line), '--json'], env=ENV, capture_output=True, text=True, timeout=timeout))
    except sp.TimeoutExpired as e: return Answer(sp.CompletedProcess([], None, '', (e.stderr or b'').decode()))
def fleet(names='ash birch cedar', options='', agent='', **more):
    "One controller, and a host for each name. A name may end in :RACK."
    Machine('ctl', 'controller', '64M', options=options.split()); hosts = []
    for name, _, rack in (n.partition(':') for n in names.split()): hosts.append(Machine(name, options=agent.split(), **more)); hosts[-1].rack = rack or 'r' + name
    start_all(); return hosts
def show(disk): return tw(f'disk show {disk}')
def copies(disk): return sorted((c['host'], c['role']) for c in show(disk)['copies'])
def image(disk, host): return next(c['path'] for c in show(disk)['copies'] if c['host'] == host.name)
def images(host): return [p for d in host.drives for p in sh(f'find {d.dir} -name image.raw || true').split()]
def alerts(kind=None): return [a for a in get('alerts') or [] if kind in (None, a['kind'])]
def kinds(): return sorted((a['kind'], a['disk'] or a['host'] or '') for a in alerts())
def follow(disk, host=None): return open_uri(uri(host or machines[show(disk)['owner']], f'follow/{disk}'))
def write_all(h, data, at=0):
    for n in range(0, len(data), MIB): put(h, data[n:n + MIB], at + n, 30)
    finish(h, h.aio_flush(), 30)
def make(disk, host, mib=4, filled=None, flags=''):
    "Makes a disk, and flushes random data to it. Returns its contents."
    tw(f'disk create {disk} --size {mib}M --host {host.name} {flags}'); data = os.urandom((mib if filled is None else filled) * MIB)
    h = follow(disk, host); write_all(h, data); h.shutdown(); return data.ljust(mib * MIB, b'\0')
def contents(disk): h = follow(disk); data = read_all(h); h.shutdown(); return data
def is_current(disk): return (s := show(disk)['standby']) and s['state'] == 'current' and not s['moving_to'] and (s['mode'] != 'sync' or s['can_promote'])
def protect(disk, host, flags='--sync'): tw(f'standby add {disk} --to {host.name} {flags}'); assert until(lambda: is_current(disk)), show(disk)
def is_up(host): return any(h['up'] and h['name'] == host.name for h in get('hosts', timeout=10) or [])
def stop(host): host.signal(signal.SIGTERM); assert until(lambda: all(p.poll() is not None for p in host.running.values())); host.kill()
def works(function, *arguments):
    try: return function(*arguments) or True
    except (nbd.Error, RuntimeError, OSError, struct.error): return False
def damage(path, offset=8192):
    "Changes a block as a drive would, and so keeps the file's time."
    before = os.stat(path); fd = os.open(path, os.O_WRONLY); os.pwrite(fd, b'\xee' * 4096, offset); os.fsync(fd); os.close(fd); os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
def sent(host): return json.loads(sh(f'ip -j -s -n {host.name} link show eth0'))[0]['stats64']['tx']['bytes']
def call(method, path, body=None, headers={}):  # noqa: B006
    c = http.client.HTTPConnection(having('controller')[0].ip, 7400, timeout=20)
    c.request(method, path, None if body is None else json.dumps(body), ({'content-type': 'application/json'} if body is not None else {}) | headers); r = c.getresponse(); return r.status, r.read().decode()
class Writer:
    "Commits a counter, and remembers its longest wait."
    def __init__(self, h, size=4096, pause=0.005): self.h, self.n, self.longest, self.error, self.going = h, 0, 0, None, True; self.thread = background(self.run, size, pause)
    def run(self, size, pause):
        noise = os.urandom(size)
        while self.going:
            began = now()
            try: put(self.h, struct.pack('<Q', self.n + 1) + noise[8:], 0, 60, nbd.CMD_FLAG_FUA)
            except (nbd.Error, RuntimeError) as e: self.error = e; return
            self.n += 1; self.longest = max(self.longest, now() - began); time.sleep(pause)
    def end(self): self.going = False; self.thread.join(); return self
def each(*cases):
    for case in cases:
        if len(sys.argv) > 2 and case.__name__ not in sys.argv[2:]: continue
        say('--', case.__name__)
        try: case()
        except Exception: failures['rig'] += 1; say('BROKE OFF', traceback.format_exc(-3)[-900:])  # noqa: BLE001
def conclude():
    print('counts:', json.dumps(counts)); broken = [p for p, n in failures.items() if n]; leave(bool(broken), f'DEFECT: {broken}' if broken else 'ok: all held')
