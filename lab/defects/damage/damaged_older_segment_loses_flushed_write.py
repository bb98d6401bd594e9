"""A standby's journal has two segments that are not folded yet, and its agent is killed. The heads of the older segment's last record then read
as zeroes. The restart takes that for the end of the segment, and goes on into the next one. So the standby has the right position, and lacks
writes from the middle of its history. It is `current`, and is promoted without them.

Needs the debug binary, whose stall point stands for a slow drive. With `control`, nothing is damaged."""
from rigs.mirrors import *
os.mkdir(f'{ROOT}/stalls'); ENV['TIDEWATER_STALL_DIR'] = f'{ROOT}/stalls'
start()
tw('disk create db --size 16M --host ash'); tw('standby add db --to birch --sync'); current('db')
assert until(lambda: standby('db')['can_promote'], 20)
h, expected = conn('ash', 'db'), bytearray(16 * MIB)
folder = os.path.dirname(path_of('db', 'birch'))
def write(at, length):
    expected[at:at + length] = os.urandom(length).replace(b'\0', b'\1'); h.pwrite(bytes(expected[at:at + length]), at); h.flush()
def used(name): return len(open(f'{folder}/{name}', 'rb').read().rstrip(b'\0'))
write(15 * MIB, 4096); time.sleep(1)
with open(f'{ROOT}/stall', 'w') as f: f.write('20000')
os.rename(f'{ROOT}/stall', f'{ROOT}/stalls/point-while-folding'); write(14 * MIB, 4096)
assert until(lambda: not os.listdir(f'{ROOT}/stalls'), 10), 'this needs the debug binary'
at = 0
while used('standby.1') < 20000: write(at, 65536); at += 65536
time.sleep(3); kill('birch')
# Any one block would be repaired, so both heads of the last record are lost. Each has the record's offset.
end = used('standby.0'); sector = (end - 1) // 4096 * 4096
first = int.from_bytes(open(f'{folder}/standby.0', 'rb').read()[sector + 12:sector + 20], 'little')
for lost in [] if 'control' in sys.argv else [first, sector]:
    with open(f'{folder}/standby.0', 'r+b') as f: f.seek(lost); f.write(bytes(4096))
print(f'the segments have {end} and {used("standby.1")} bytes, and the sector at {sector} of the older one is lost')
agent('birch'); time.sleep(3)
until(lambda: standby('db')['state'] == 'current' and standby('db')['can_promote'], 30); time.sleep(2)
shown = standby('db'); print('standby:', shown['state'], 'can_promote', shown['can_promote'], '; alerts:', alerts(), '; errors in its log:', log('birch').count('ERROR'))
kill('ash')
code, _, error = run('standby promote db'); print('promote: exit', code, error)
wrong = wrong_blocks(expected, read_all('birch', 'db')) if code == 0 else []
verdict(wrong, f'a standby that was current and in sync was promoted without flushed writes to the blocks {wrong}', 'the flushed writes are there, or the promotion was refused')
