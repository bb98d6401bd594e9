"""The guest flushes a write, and the sync standby loses power before its next checkpoint. The last sector of its journal then reads as zeroes. The state
file's note of where the journal ends was not durable yet, so the damage passes for a torn write. The standby must not be promoted without the write.
With `dead`, the owner dies at the same moment, and otherwise once the standby is current again. Needs gcc and /dev/fuse.
Any one sector of a record can be repaired. With `twice`, its first head is lost as well, so the write is really gone."""
from rigs import drive; import glob, os; from rigs import rig; import sys, time
from rigs.drive import connect, flush, read, write
OLD, NEW = 0x31, 0x32
birch = drive.Drive('birch')
rig.start()
rig.tw('disk create db --size 16M --host ash'); rig.tw('standby add db --to birch --sync'); rig.current('db')
folder = os.path.dirname([copy['path'] for copy in rig.tw('disk show db')['copies'] if copy['host'] == 'birch'][0])
h = connect('ash', 'db'); assert write(h, OLD, 0) and flush(h); time.sleep(4)
assert write(h, OLD, 1) and flush(h); time.sleep(0.1)  # The first write after a pause gets a checkpoint at once.
assert write(h, NEW, 0) and flush(h)
if 'dead' in sys.argv: rig.agents['ash']['p'].kill()
birch.cut_power(rig.agents['birch']['p']); birch.mount()

path, = [path for path in glob.glob(f'{folder}/standby.*') if bytes([NEW]) * 4096 in open(path, 'rb').read()]
sector = (len(open(path, 'rb').read().rstrip(b'\0')) - 1) // 4096 * 4096
with open(path, 'r+b') as f:
    first = int.from_bytes(os.pread(f.fileno(), 8, sector + 12), 'little'); assert 0 < first < sector
    for lost in [first, sector] if 'twice' in sys.argv else [sector]: os.pwrite(f.fileno(), bytes(4096), lost)
    os.fsync(f.fileno())
rig.agent('birch')
if 'dead' not in sys.argv:
    time.sleep(3); assert rig.until(lambda: rig.standby('db')['state'] == 'current' and rig.standby('db')['can_promote'], 30); time.sleep(2)
    rig.agents['ash']['p'].kill()
is_promoted = rig.until(lambda: rig.tw('standby promote db', check=False).get('owner') == 'birch', 20, 1)
if not is_promoted: drive.verdict(False, '', f'the promotion was refused: {rig.tw("standby promote db", check=False)}')
found = read(connect('birch', 'db'), 0); assert found
drive.verdict(found != NEW, f'the standby was promoted with {found} where {NEW} was flushed; alerts: {drive.alerts()}', 'the flushed write is there')
