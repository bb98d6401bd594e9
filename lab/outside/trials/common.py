"""What the trials share: guests that know what each sector of their disk may hold, and the tally for each promise.

A trial is run as `TRIAL.py SEED SECONDS [STORY]...`. It plays each of its stories once, and then draws more until its time is up. In place of stories, `2/3` chooses the second of each three.
It prints a line for each promise, and exits 1 if one was broken, 0 if none was, and 2 if a story could not be played."""
import collections, contextlib, json, os, random, select, socket, struct, subprocess as sp, sys, threading, time, traceback
import nbd

SEED, SECONDS, CHOSEN = int(sys.argv[1]), float(sys.argv[2]), sys.argv[3:]
SECTOR, SECTORS, SIZE = 512, 8192, '4M'
FIRST = 16  # The sectors before this one are for writes that must be refused.
RECOVERY_SECONDS = 30
draw, now, START = random.Random(SEED), time.monotonic, time.monotonic()
tests, breaches = collections.Counter(), collections.defaultdict(list)

sys.path.insert(1, os.path.join(os.path.dirname(os.path.abspath(__file__)), '../../defects'))

def say(*words): print(f'{now() - START:6.1f}', *words, flush=True)

def judge(promises, holds, evidence):
    for promise in promises if isinstance(promises, tuple) else (promises,):
        tests[promise] += 1
        if not holds: breaches[promise].append(f'at {now() - START:.1f}: {evidence() if callable(evidence) else evidence}'.replace('\n', ' '))
    if not holds: say('BREACH of', promises, breaches[promise][-1][:1500])
    return holds

skipped = collections.Counter()
def judge_if(is_fair, promises, holds, evidence):
    "Judges only if the case was a fair test. The summary counts those that were not."
    if is_fair: return judge(promises, holds, evidence)
    skipped.update(promises if isinstance(promises, tuple) else (promises,)); say('NOT JUDGED:', promises, evidence)

def eventually(condition, seconds=RECOVERY_SECONDS):
    "The first true value of `condition`, or None."
    end = now() + seconds
    while now() < end:
        with contextlib.suppress(RuntimeError, nbd.Error):
            if value := condition(): return value
        time.sleep(0.1)

Answer = collections.namedtuple('Answer', 'code value errors')
def commander(binary, environment):
    def command(line, seconds=90, binary=binary, **changes):
        "Gives a command, and records it. The code is None if it had not ended in time."
        try: done = sp.run([binary, *line.split(), '--json'], env=environment | changes, capture_output=True, text=True, timeout=seconds)
        except sp.TimeoutExpired: done = sp.CompletedProcess(line, None, '', '')
        try: value = json.loads(done.stdout)
        except ValueError: value = None
        say(f'`{line}` exits {done.returncode}', done.stderr.strip()[-300:] * bool(done.returncode))
        return Answer(done.returncode, value, done.stderr[-300:])
    return command

def play(stories, clean, after_each=lambda: None):
    stories = [story for place, story in enumerate(stories) if not CHOSEN or story.__name__ in CHOSEN or f'{place % 3 + 1}/3' in CHOSEN]
    queue, number, has_failed = draw.sample(stories, len(stories)), 0, False
    while not has_failed and (queue or now() - START < SECONDS):
        story, number = queue.pop() if queue else draw.choice(stories), number + 1
        say('---', story.__name__)
        try: story(f'd{number}'); after_each()
        except Exception: traceback.print_exc(); has_failed = True
    print('\npromise    tests  result')
    for promise in sorted(tests): print(f'P{promise:<5} {tests[promise]:>9}  ' + (f'BROKEN {len(breaches[promise])} times, first {breaches[promise][0][:400]}' if breaches[promise] else 'held'))
    for promise, count in sorted(skipped.items()): print(f'not judged: P{promise}, {count} times of {count + tests[promise]}')
    sys.stdout.flush(); sys.stderr.flush(); threading.excepthook = lambda _: None
    clean(); os._exit(2 if has_failed else int(any(breaches.values())))

# Connections. Each makes one request at a time, and raises Failed if it gets an error, or no answer in time.

class Failed(RuntimeError): pass

class Nbd:
    is_abandoned = False
    def __init__(self, uri, seconds=10, context=None, connection=None):
        "With `connection`, which is an open socket, `uri` is only the export's name."
        self.uri, self.handle, end = uri, nbd.NBD(), now() + seconds
        self.handle.set_strict_mode(0); self.handle.set_uri_allow_local_file(True)
        if context: self.handle.add_meta_context(context)
        try:
            if connection: self.handle.set_export_name(uri); self.handle.aio_connect_socket(connection.detach())
            else: self.handle.aio_connect_uri(uri)
            while self.handle.aio_is_connecting() and now() < end: self.handle.poll(50)
        except nbd.Error as error: raise Failed(f'no connection: {error}') from None
        if not self.handle.aio_is_ready(): raise Failed('no connection')

    def request(self, kind, sector=0, data=b'', count=0, seconds=60):
        handle, end = self.handle, now() + seconds
        try:
            buffer = nbd.Buffer.from_bytearray(bytearray(data or count * SECTOR or 1))
            cookie = handle.aio_flush() if kind == 'flush' else (handle.aio_pwrite if kind == 'write' else handle.aio_pread)(buffer, sector * SECTOR)
            while not handle.aio_command_completed(cookie):
                if now() > end or self.is_abandoned: raise Failed('no answer')
                handle.poll(50)
        except nbd.Error as error: raise Failed(str(error)) from None
        return bytes(buffer.to_bytearray())

    def close(self): self.handle = None

class Vhost:
    "It is a process of its own. Like QEMU, it reconnects when the agent has gone away."
    is_abandoned = False
    def __init__(self, path):
        from rigs import vguest
        self.machine, self.kinds = vguest.Guest(), dict(read=vguest.READ, write=vguest.WRITE, flush=vguest.FLUSH)
        _, _, used, tables = self.machine.layout(0)
        self.own = slice(used + 4 + 8 * self.machine.size, tables)  # The guest's own memory begins right behind its used ring.
        self.machine.ram[self.own] = self.pattern = b'\xa5' * (tables - self.own.start)
        try: self.machine.connect(path)
        except OSError as error: self.close(); raise Failed(f'no connection: {error}') from None

    def request(self, kind, sector=0, data=b'', count=0, seconds=60):
        if count > 128: return self.request(kind, sector, count=128) + self.request(kind, sector + 128, count=count - 128)
        machine, end = self.machine, now() + seconds
        request = machine.submit(self.kinds[kind], sector * SECTOR, data, count * SECTOR)
        while machine.collect() is not None and request.status is None:
            if now() > end or self.is_abandoned: raise Failed('no answer')
            machine.sleep(0.05)
            if not machine.socket or select.select([machine.socket], [], [], 0)[0]:
                try: machine.close(); machine.connect(machine.path)
                except OSError: machine.close()
        if not judge(137, machine.ram[self.own] == self.pattern, 'the memory behind the used ring has changed'): self.pattern = machine.ram[self.own]
        if request.status: raise Failed(f'status {request.status}')
        return request.data

    def close(self): self.machine.quit()

def can_write(link, seconds=10):
    "Whether a write outside of every ledger is acknowledged."
    try: link.request('write', 8, b'\xee' * 4096, seconds=seconds); return True
    except Failed: return False

def read_whole(link): return b''.join(link.request('read', first, count=2048) for first in range(0, SECTORS, 2048))


class Ledger:
    "What each sector of one disk may hold. A sector is filled with its own number and that of its write."
    def __init__(self):
        self.holds, self.writes, self.tag = {}, 0, draw.getrandbits(32)
        self.unflushed, self.unanswered = collections.defaultdict(set), collections.defaultdict(set)

    def stamp(self, sector, write): return struct.pack('<IIQ', self.tag, sector, write) * 32 if write else bytes(SECTOR)

    def begin(self, sectors):
        self.writes += 1
        for sector in sectors: self.unanswered[sector].add(self.writes)
        return b''.join(self.stamp(sector, self.writes) for sector in sectors)

    def write(self, link, sectors):
        link.request('write', sectors.start, self.begin(sectors))
        for sector in sectors:
            self.unflushed[sector] |= {self.holds.get(sector, 0)} | self.unanswered.pop(sector)
            self.holds[sector] = self.writes

    def flush(self, link): link.request('flush'); self.unflushed.clear()

    def excuse(self):
        "The guest has been told that it may have lost its unflushed writes."
        for sector, values in self.unflushed.items(): self.unanswered[sector] |= values

    def wrong(self, data, first=0, only_flushed=False):
        "Each sector that holds what it may not, as (sector, found, expected)."
        found = []
        for sector in range(max(first, FIRST), first + len(data) // SECTOR):
            piece = data[(sector - first) * SECTOR:(sector - first + 1) * SECTOR]
            write, expected = struct.unpack_from('<Q', piece, 8)[0], self.holds.get(sector, 0)
            is_allowed = write == expected or write in self.unanswered.get(sector, ()) or only_flushed and write in self.unflushed.get(sector, ())
            if not is_allowed or piece != self.stamp(sector, write): found.append((sector, write, expected))
        return found

    def check(self, promises, data, what, first=0, only_flushed=False):
        wrong = self.wrong(data, first, only_flushed)
        return judge(promises, not wrong, lambda: f'{what} has {len(wrong)} wrong sectors, as (sector, found, expected): {wrong[:3]}')


class Guest(threading.Thread):
    """Keeps writing, flushing and checking its reads. It stops at its first error, unless `reopen` gives it a new connection.
    `may_lose` says that power cuts or failed syncs are about, so that an error excuses the loss of what was unflushed."""
    def __init__(self, name, link, promises=(1, 3), ledger=None, reopen=None, may_lose=False):
        super().__init__(daemon=True, name=name)
        self.link, self.promises, self.ledger, self.reopen, self.may_lose = link, promises, ledger or Ledger(), reopen, may_lose
        self.random, self.turn, self.flush_share, self.pick = random.Random(draw.random()), threading.Lock(), 0.2, None
        self.error, self.flushes, self.longest, self.is_wanted, self.is_over = None, 0, 0, False, False
        self.start()

    def run(self):
        while not self.is_over:
            time.sleep(0.002)
            if self.is_wanted: continue
            with self.turn:
                if self.is_over: return
                began = now()
                try: self.step(); self.longest = max(self.longest, now() - began)
                except Failed as error:
                    if self.may_lose: self.ledger.excuse()
                    if self.reopen and not self.is_over and (link := eventually(lambda: self.is_over or self.reopen(), 90)) not in (None, True): self.link = link
                    else: self.error = str(error); return

    def step(self):
        count, chance = self.random.choice((1, 3, 8, 8, 16, 64)), self.random.random()
        first = self.random.randrange(FIRST, SECTORS - count)
        if chance < self.flush_share: self.ledger.flush(self.link); self.flushes += 1
        elif chance < 0.75 or self.pick: self.ledger.write(self.link, self.pick() if self.pick else range(first, first + count))
        else:
            data = self.link.request('read', first, count=count)
            # After such a fault, the loss of unflushed writes is a breach only if a flush then succeeds on this connection.
            if self.may_lose and self.ledger.wrong(data, first) and not self.ledger.wrong(data, first, only_flushed=True): self.link.request('flush')
            if not self.ledger.check(self.promises, data, self.name, first): self.is_over, self.error = True, 'a wrong read'

    @contextlib.contextmanager
    def idle(self):
        self.is_wanted = True
        try:
            with self.turn: yield
        finally: self.is_wanted = False

    def goes_on(self, seconds=RECOVERY_SECONDS):
        "Whether it makes two more flushes."
        wanted = self.flushes + 2
        return bool(eventually(lambda: self.flushes >= wanted or self.error, seconds)) and not self.error

    def audit(self, promises):
        with self.idle():
            try: return self.ledger.check(promises, read_whole(self.link), self.name)
            except Failed as error: return judge(promises, False, f'{self.name} cannot be read: {error}')

    def stop(self, at_once=False):
        self.is_over = True
        self.join(0 if at_once else 5); self.link.is_abandoned = True; self.join(); self.link.is_abandoned = False

    def end(self): self.stop(); self.link.close()
