"""On a full XFS, one guest can use up the reserve of the whole host with requests of 512 bytes. Other guests' overwrites then fail, and no disk can
be moved away.

The guest's disk was made from a template, so it shares its blocks. Zeroing part of such a block writes to it, which needs a new block. A guest's
write is refused then, but a trim may always spend the reserve, down to its last byte.

With the argument `control` the guest writes zeroes as data instead, which is refused and harms nobody. Works with the release binary."""
from rigs import drive; import nbd, os; from rigs import rig; import sys, time
from rigs.drive import connect, flush, read, write
SIZE = 64 << 20
ash = drive.Drive('ash', '400M', 'xfs')
rig.start()
for name in 'template', 'victim':
    rig.tw(f'disk create {name} --size {SIZE} --host ash')
    h = rig.conn('ash', name)
    for at in range(0, SIZE, 1 << 20): h.pwrite(b'\1' * (1 << 20), at)
    h.flush(); h.shutdown()
rig.tw('disk create clone --from template --host ash')
time.sleep(2.5); ash.fill()
reserve = lambda: os.path.getsize(f'{ash.dir}/reserve') >> 10
before, h, done = reserve(), rig.conn('ash', 'clone'), 0
try:
    for at in range(0, SIZE, 4096): h.pwrite(bytes(512), at) if sys.argv[1:] == ['control'] else h.zero(512, at); done += 1
except nbd.Error as error: print(f'after {done} requests: {error}')
print(f'the reserve went from {before} KiB to {reserve()} KiB')

move = rig.tw('move start victim --to birch')['id']
is_moved = rig.until(lambda: rig.tw(f'move show {move}')['state'] == 'completed', 40, 0.5)
shown = rig.tw(f'move show {move}'); print(f'after up to 40 s the move of another disk is {shown["state"]}: {shown["error"]}')
drive.verdict(not is_moved, "one guest's trims used up the reserve, and the full host can't be evacuated", 'the full host can be evacuated')
