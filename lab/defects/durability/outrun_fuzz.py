"""A guest outruns the link to its standby while agents are killed, paused and lose power, and the disk is verified, grown, backed up, moved and promoted.
Usage: SEED SECONDS STORAGE MODE. STORAGE is strict (see strict.py), plain, or tight (the standby's host has little room). MODE is async, sync or vm.

The guest makes one request at a time, so each image of a standby must equal a prefix of its writes, with every write that is older than the reported lag."""
import os, sys
from rigs.drive import *
from rigs.rig import *
from rigs.strict_drive import StrictDrive
import array, bisect, re, traceback
SEED, SECONDS, KIND, MODE = int(sys.argv[1]), float(sys.argv[2]), sys.argv[3], sys.argv[4]
R, T0, HOSTS, MIB = random.Random(SEED), time.time(), ['ash', 'birch', 'cedar'], 96 if KIND == 'tight' else 32
DISKS, counts = ['db', 'log'] if MODE == 'vm' else ['db'], {}
def say(*a): print(f'{time.time() - T0:6.1f}', *a, flush=True)
def count(k): counts[k] = counts.get(k, 0) + 1
def end(code):
    if keep := os.environ.get('KEEP_LOGS'): sh(f'mkdir -p {keep}; cp {ROOT}/*.log {keep}')
    say(counts); from rigs import drive; drive.clean(); rig.clean(); os._exit(code)
def fail(why): say(tw('disk show db', False), tw('alerts', False)); say('DEFECT:', why); end(1)
threading.excepthook = lambda e: (traceback.print_exception(e.exc_value), end(2))
D = {h: StrictDrive(h) for h in HOSTS} if KIND == 'strict' else {}
if KIND == 'tight': sh(f'mkdir {ROOT}/birch; truncate -s {R.choice([260, 300, 340])}M {ROOT}/birch.dev; mkfs.ext4 -q -m 0 -b 4096 {ROOT}/birch.dev; mount -o loop {ROOT}/birch.dev {ROOT}/birch'); mounts.append(f'{ROOT}/birch')
def boot(h):
    if D and D[h].loop is None: D[h].mount()
    if D: ENV.update(D[h].environment)
    agent(h, '--uplink', '120Mbit', '--compression', 'off'); ENV.pop('LD_PRELOAD', None)
spawn([BIN, 'controller', '--listen', f'{IP}:7400', '--store', f'{ROOT}/ctl'], 'ctl')
for h in HOSTS: boot(h)
assert until(lambda: json.dumps(tw('host list')).count('"up": true') == 3, 30)
for d in DISKS: tw(f'disk create {d} --size {(MIB << 20) + 1536} --host ash --vm web')
def show(d='db'):
    out = []
    assert until(lambda: out.append(tw(f'disk show {d}')) or True, 30, 0.1); return out[-1]
def wait_for(h, cookie, seconds):
    limit = time.time() + seconds
    while not h.aio_command_completed(cookie):
        if time.time() > limit: raise TimeoutError()
        h.poll(100)
ROOM = (MIB + 16) << 11
def read_all(h, seconds=60):
    size, out = h.get_size(), array.array('Q')
    for at in range(0, size, 2 << 20):
        b = nbd.Buffer(min(2 << 20, size - at)); wait_for(h, h.aio_pread(b, at), seconds)
        words = array.array('Q', b.to_bytearray()); out += words[::64]
        if words[::64] != words[63::64]: fail('a torn sector')
    return out + array.array('Q', [0]) * (ROOM - len(out))
def put(image, s, n, v): image[s:s + n] = array.array('Q', [v]) * n
class Guest(threading.Thread):
    "`history` has (sector, count, value, time of the answer) or (image, None, None, time) for each step, and a write's value is its place in it."
    def __init__(self, d):
        super().__init__(daemon=True); self.d, self.r, self.h, self.want, self.idle, self.gap, self.big = d, random.Random(f'{SEED}{d}'), None, None, None, 0, 0.5
        self.cur = array.array('Q', [0]) * ROOM; self.history = [[self.cur[:], None, None, 0]]; self.flushed, self.may_lose, self.at = 1, False, time.time()
    def check(self):
        image = read_all(self.h)
        if image == self.cur: return
        old = self.state(self.flushed - 1 if self.may_lose else len(self.history) - 2); later = self.history[self.flushed if self.may_lose else -1:]
        def is_allowed(s, v): return v == old[s] or any(a[s] == v if n is None else a <= s < a + n and w == v for a, n, w, _ in reversed(later))
        wrong = [(s, image[s], self.cur[s]) for s in range(ROOM) if image[s] != self.cur[s] and not is_allowed(s, image[s])]
        if wrong: fail(f'{self.d} has {len(wrong)} wrong sectors {wrong[:6]}, flushed {self.flushed}, at {len(self.history)}')
        self.cur = image; self.history.append([image[:], None, None, time.time()]); count('lost unflushed')
    def state(self, index):
        first = max(i for i in range(index + 1) if self.history[i][1] is None); image = self.history[first][0][:]
        for s, n, v, _ in self.history[first + 1:index + 1]: put(image, s, n, v)
        return image
    def find(self, image):
        "The last step after which the disk equalled `image`."
        index = max(image); state, found = self.state(index), None
        for i in range(index, len(self.history)):
            a, n, v, _ = self.history[i]
            if n is None: state = a[:]
            else: put(state, a, n, v)
            if (n is None or image[a] == v) and state == image: found = i
            elif found is not None and v: break
        return found
    def step(self):
        if not self.h:
            self.host = show(self.d)['owner']
            if not (h := connect(self.host, f'follow/{self.d}', 2)): return
            self.h = h
            try: self.check()
            except nbd.Error: self.h = None; return
        r, self.at = self.r, time.time()
        if self.want:
            if self.idle is not self.want: self.check(); wait_for(self.h, self.h.aio_flush(), 60); self.flushed, self.may_lose = len(self.history), False
            self.idle = self.want; return time.sleep(0.02)
        time.sleep(self.gap)
        if r.random() < 0.05: wait_for(self.h, self.h.aio_flush(), 60); self.flushed = len(self.history); return
        size = self.h.get_size() // 512
        n = r.randrange(1, 2049) if r.random() < self.big else r.choice([1, 3, 8, 8, 16, 40])
        v = 0 if r.random() < 0.12 else len(self.history)
        if not v and r.random() < 0.1: n = r.randrange(1, size // 3)
        s = min(size - n, r.randrange(size if r.random() < 0.7 else 8192))
        if n % 8 == 0: s -= s % 8
        entry = [s, n, v, 1e18]; self.history.append(entry); put(self.cur, s, n, v)
        wait_for(self.h, self.h.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(struct.pack('Q', v) * 64 * n)), s * 512) if v else self.h.aio_zero(n * 512, s * 512), 60)
        entry[3] = time.time()
    def run(self):
        while True:
            try: self.step()
            except nbd.Error as e: say('guest', str(e)[:70]); self.h = None; count('disconnections')
            except TimeoutError: fail('HANG of a request')
G = {d: Guest(d) for d in DISKS}
def pause():
    token = object()
    for g in G.values(): g.want = token
    if not until(lambda: all(g.idle is token for g in G.values()), 60): fail('HANG: the guest is not served')
def resume():
    for g in G.values(): g.want = None
def judge_image(d, image, what, since=None):
    g = G[d]; index = g.find(image)
    if index is None and until(lambda: g.h and g.at > time.time() - 0.1, 30): index = g.find(image)
    if index is None:
        state = g.state(max(image)); bad = [(s, image[s], state[s]) for s in range(ROOM) if image[s] != state[s]]
        fail(f'{what} of {d} is no point: newest {max(image)} of {len(g.history)}, {len(bad)} sectors differ, {bad[:5]}')
    if since and index + 1 < len(g.history) and g.history[index + 1][1] and g.history[index + 1][3] < since - 0.05: fail(f'{what} lacks a write from {since - g.history[index + 1][3]:.2f} s before it should')
    count(what + (' behind' if len(g.history) - index > 300 else ''))
def look():
    d = R.choice(DISKS); asked = time.time(); s = show(d)['standby']
    if not s or not (h := connect(s['host'], d, 0.5)) or not h.is_read_only(): return
    try: image = read_all(h, 10)
    except (nbd.Error, TimeoutError): return count('reader dropped')
    judge_image(d, image, 'standby', s['state'] != 'seeding' and asked - s['lag_seconds'])
backup = {}
def take_backup():
    name, g = f'b{R.randrange(10**6)}', G['db']; began = time.time()
    m = re.search(r'nbd://[^"]+', json.dumps(tw(f'backup begin db --name {name}' + (f' --since {backup["name"]}' if backup else ''), False)))
    if not m: return
    h, dirty, at = nbd.NBD(), set(), [0]
    if backup: h.add_meta_context('qemu:dirty-bitmap:' + backup['name'])
    def extents(context, offset, entries, error):
        for length, flags in zip(entries[::2], entries[1::2]):
            if flags & 1: dirty.update(range(at[0] // 4096, (at[0] + length + 4095) // 4096))
            at[0] += length
    try:
        h.connect_uri(m.group(0)); image = read_all(h)
        while backup and at[0] < h.get_size(): h.block_status(h.get_size() - at[0], at[0], extents)
    except nbd.Error: return tw(f'backup end db --name {name} --abandon', False)
    tw(f'backup end db --name {name}', False); judge_image('db', image, 'backup')
    if backup and (missed := [s for s, v in enumerate(backup['image']) if image[s] != v and s // 8 not in dirty]): fail(f'the bitmap misses {missed[:8]}')
    backup.update(name=name, image=image)
def background(line): return spawn([BIN, *line.split(), '--json'], 'cli')
for g in G.values(): g.start()
tw('vm protect web --to birch' if MODE == 'vm' else 'standby add db --to birch' + ' --sync' * (MODE == 'sync'))
size = MIB
while time.time() - T0 < SECONDS:
    for g in G.values():
        g.gap, g.big = R.choice([0.001, 0.002, 0.004, 0.02]), R.choice([0.5, 0.5, 0.5, 0.05])
        if g.h and g.host != show(g.d)['owner']: pause(); g.h = None; resume()
    for _ in range(R.choice([1, 3, 6])): time.sleep(R.random() * 1.5); look()
    s = show(); owner, sb = s['owner'], s['standby'] and s['standby']['host']
    action = R.choice('kill kill cut cut cut stop verify verify backup grow calm recover'.split() + 'move promote evacuate abort'.split() * (KIND != 'tight') + ['failover'] * 5 * (MODE == 'sync'))
    say(action, owner, sb, s['standby'] and (s['standby']['state'], s['standby']['lag_seconds'], s['standby'].get('error'))); count(action)
    third = next(h for h in HOSTS if h not in (owner, sb))
    if action in ('kill', 'cut'):
        victims = R.choice([[owner], [sb], [sb], [owner, sb]])
        for v in victims: agents[v]['p'].send_signal(19)
        for v in victims:
            if action == 'cut' and D:
                for g in G.values(): g.may_lose = True
                D[v].cut_power(agents[v]['p'], R.choice([0, 50, 95]))
            else: agents[v]['p'].kill(); agents[v]['p'].wait()
        for v in reversed(victims): boot(v); time.sleep(0.3); look()
    if action == 'failover':
        until(lambda: show()['standby']['can_promote'], R.choice([0.1, 10]), 0.05); time.sleep(R.choice([0, 0, 1]))
        agents[owner]['p'].kill(); agents[owner]['p'].wait()
        if R.random() < 0.3: agents[sb]['p'].kill(); agents[sb]['p'].wait(); boot(sb)
        job = background('standby promote db'); until(lambda: job.poll() is not None, 8); count(f'failover exit {job.poll()}'); boot(owner); job.wait(90)
    if action == 'stop': v = R.choice([owner, sb]); agents[v]['p'].send_signal(19); time.sleep(R.choice([0.5, 3])); agents[v]['p'].send_signal(18)
    if action == 'verify':
        job = background('disk verify db')
        if not until(lambda: look() or job.poll() is not None, 10): count('slow verify'); pause(); job.wait(90); resume()
        if 'copy_differs' in alerts(): fail('verify finds a difference')
    if action == 'backup': take_backup()
    if action == 'grow' and size < MIB + 14: size += 1; tw(f'disk resize db --size {(size << 20) + 512 * R.randrange(8)}', False)
    if action == 'recover' and KIND != 'tight' and MODE != 'vm':
        r = tw('disk recover db --as copy', False)
        if isinstance(r, dict) and 'owner' in r: judge_image('db', read_all(connect(r['owner'], 'copy')), 'recovered')
        tw('disk delete copy --force', False)
    if action in ('move', 'promote', 'evacuate', 'abort'):
        if action == 'abort':
            m = tw(f'move start db --to {R.choice([third, sb])} --hold', False); time.sleep(R.random() * 3); look()
            if isinstance(m, dict) and 'id' in m: tw(f'move abort {m["id"]}', False)
            continue
        job = background(dict(move=f'vm move web --to {third} --wait', promote='standby promote db' if MODE != 'vm' else 'host list', evacuate=f'evacuate --host {R.choice([owner, sb])} --wait')[action])
        if not until(lambda: look() or job.poll() is not None, 40, 0.5): count('slow ' + action); say('SLOW', show(), alerts()); pause(); until(lambda: job.poll() is not None, 60) or fail('HANG of ' + action); resume()
        say('exit', job.poll())
        for h in HOSTS: tw(f'host uncordon {h}', False)
    if action == 'calm' or time.time() - T0 > SECONDS:
        pause()
        def is_equal(d):
            s = show(d)['standby']
            try: return s['state'] == 'current' and read_all(connect(s['host'], d)) == G[d].cur
            except nbd.Error: return False
        if not until(lambda: all(map(is_equal, DISKS)), 60, 0.5): fail('the standby does not become equal')
        resume()
say('ok'); end(0)
