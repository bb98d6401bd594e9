"A disk of 2 TiB, whose guest has written blocks all over it. Its checksums are then in memory, and go into their table once that guest rests for 2 s."
from rigs.life_rig import *

BLOCKS = int(os.environ.get('BLOCKS', 300_000))
def scatter(disk, host):
    "Afterwards the guest makes 100 requests a second."
    guest = Guest(disk, host, f'slots={BLOCKS} stride={(1 << 29) // BLOCKS} depth=64 fill=1 flushes=0.1 rate=100 every=1'); assert until(lambda: guest.lines('FILLED'), 400); return guest
def rest(guest):
    "The trigger, which lasts at most 5 s."
    if IS_CONTROL: return time.sleep(5)
    table = os.path.dirname(next(it['path'] for it in show(guest.disk)['copies'] if it['role'] == 'owner')) + '/sums'
    guest.pause(); until(lambda: os.path.exists(table), 5); guest.pause()
def longest_wait(disk, host):
    "Starts a guest that reconnects by itself. Returns a function that gives the longest time for which it has had no answer."
    tw(f'disk create {disk} --size 16M --host {host}'); where, answers = tw(f'disk attach {disk} --host {host}')['nbd_uri'], [time.time()]
    def write():
        while True:
            try:
                h = nbd.NBD(); h.connect_uri(where)
                while not time.sleep(0.02): h.pwrite(bytes(4096), 0); answers.append(time.time())
            except nbd.Error: time.sleep(0.05)
    background(write); return lambda: max(b - a for a, b in zip(answers, answers[1:] + [time.time()]))
