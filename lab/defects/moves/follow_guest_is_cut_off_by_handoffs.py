"""Guests write to `follow/DISK` over TCP through cedar, while their disks move back and forth between ash and birch. Nothing fails.
Now and then a write gets no answer, and after 5 s the agent closes the connection because "the guest has gone". It is a race, so one pass proves little.
Right: a guest only pauses (P26). With `control` the guests use the sockets of attachments, which need no probes."""

from rigs.cluster import *

# isort: split
from concurrent.futures import ThreadPoolExecutor

for name in ('ash', 'birch', 'cedar'): agent(name, size='2G')
start()
failures, counts, end = [], {'writes': 0, 'moves': 0}, time.monotonic() + (90 if IS_CONTROL else 240)
def play(lane):
    for turn in range(10 ** 6):
        if failures or time.monotonic() > end: return
        disk = f'db{lane}-{turn}'; tw(f'disk create {disk} --size 32M --host ash')
        guest = nbd.NBD(); guest.connect_uri(tw(f'disk attach {disk} --host cedar')['nbd_uri'] if IS_CONTROL else f'nbd://127.0.0.1:7603/follow/{disk}')
        def move():
            for host in ('birch', 'ash') * 4: tw(f'move start {disk} --to {host} --wait'); counts['moves'] += 1  # noqa: B023
        moves = ThreadPoolExecutor().submit(move)
        while not moves.done():
            began = time.monotonic()
            try: guest.pwrite(DATA, 0); counts['writes'] += 1
            except nbd.Error as error: return failures.append(f'after {time.monotonic() - began:.1f} s: {error}')
        moves.result(); guest.shutdown(); run(f'disk detach {disk} --force'); tw(f'disk delete {disk} --force')
DATA = os.urandom(32 * MIB)
list(ThreadPoolExecutor().map(play, range(3)))
if not failures and counts['moves'] < 50: cannot(f'too little happened: {counts}')
verdict(failures, f'with no fault, a write was cut off {"".join(failures[:1])}; {counts}', f'every write was answered; {counts}')
