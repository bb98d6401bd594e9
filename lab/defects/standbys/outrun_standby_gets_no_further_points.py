"""An async standby whose guest writes twice what the link carries must get a first point and further ones, each of them one instant, and the
guest must keep its rate. With `full`, the owner's host has no room for a snapshot, and an alert must say that the seeding cannot advance."""
from rigs.mirrors import *
is_full = sys.argv[1:] == ['full']
if is_full: os.mkdir(f'{ROOT}/ash'); sp.run(['mount', '-t', 'tmpfs', '-o', 'size=330M', 'none', f'{ROOT}/ash'], check=True); mounts.append(f'{ROOT}/ash')
start('--uplink', '40MB', '--compression', 'off', *['--reserve', '24M'] * is_full)
tw('disk create db --size 256M --host ash'); fill('ash', 'db', 256 * MIB)
import random, threading
writer, offsets, began = conn('ash', 'db'), [], time.time()
def write():
    "Writes 80 MiB a second. Each write holds its own number, from 1 on."
    while time.time() < began + 45:
        offsets.append(random.randrange(1024) * MIB // 4); writer.pwrite(len(offsets).to_bytes(8, 'big') * (MIB // 32), offsets[-1])
        time.sleep(max(0, began + len(offsets) / 320 - time.time()))
thread = threading.Thread(target=write); thread.start(); tw('standby add db --to birch')
def point():
    "Returns how many writes the standby's point has, if it has one."
    try: reader = conn('birch', 'db')
    except nbd.Error: return None
    blocks = {at: bytes(reader.pread(512, at)) for at in range(0, 256 * MIB, MIB // 4)}; reader.shutdown()
    found = {at: int.from_bytes(block[:8], 'big') for at, block in blocks.items() if block[:8] == block[8:16]}
    count = max(found.values(), default=0)
    if found != {at: number + 1 for number, at in enumerate(offsets[:count])}: print('DEFECT: a point is no instant'); rig.clean(); os._exit(1)
    return count
points, said = set(), []
while thread.is_alive():
    points |= {point()} - {None}; said += [a['message'] for a in tw('alerts') if a['kind'] == 'standby_error']; time.sleep(2)
print('points after', sorted(points), 'of', len(offsets), 'writes; alert:', said[-1:])
if is_full: verdict(not points and not said, 'the seeding does not advance, and no alert says so', 'the standby has a point, or an alert says why not')
assert len(offsets) > 45 * 320 / 1.5, 'the guest has not outrun the link'
verdict(len(points) < 3, f'the standby has had {len(points)} points in 45 s', f'it has had {len(points)} points, and the guest has written {len(offsets) / 180:.0f} of 80 MiB/s')
