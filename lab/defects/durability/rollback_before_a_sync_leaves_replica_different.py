"""An imported image is on a volume of its own, and its standby is down. The agent's device is snapshotted, the guest writes, and the agent is killed
before it has synced the image, so the sync counter has not risen. The device is then reverted. The old intent log does not list the write, which the
image has. The guest reads it back and flushes. The standby resumes and is shown as current, and its promotion loses the write."""
import os, sys
from rigs import in_place
from rigs import drive; import os, re; from rigs import rig; import time
from rigs.drive import connect, flush, read, sh, write
OLD, NEW, BLOCK = 1, 2, 7
ash = drive.Drive('ash', '256M')
sh(f'mkdir {rig.ROOT}/images'); path, OPTIONS = f'{rig.ROOT}/images/db.raw', ['--allow-import', f'{rig.ROOT}/images']
rig.start(*OPTIONS, names=('ash', 'birch', 'cedar'))
open(path, 'wb').write(bytes([OLD]) * (8 << 20))
rig.tw(f'disk import db --path {path} --host ash'); in_place.upgrade(rig.tw); rig.tw('standby add db --to birch'); rig.current('db')
h = connect('cedar', 'follow/db'); assert write(h, OLD, 0) and flush(h); time.sleep(6)
rig.agents['birch']['p'].terminate(); rig.agents['birch']['p'].wait()

sh(f'fsfreeze -f {ash.dir}; cp --sparse=always {ash.backing} {ash.backing}.snapshot; fsfreeze -u {ash.dir}')
counter = lambda: os.getxattr(path, 'user.tidewater.syncs')
def in_image():
    with open(path, 'rb', buffering=0) as f: return os.pread(f.fileno(), 1, BLOCK * 4096)[0]
before = counter(); assert write(h, NEW, BLOCK) and rig.until(lambda: in_image() == NEW, 10, 0.001)
rig.agents['ash']['p'].kill(); rig.agents['ash']['p'].wait(); assert counter() == before, 'the image was synced before the kill'
ash.unmount(); sh(f'cp --sparse=always {ash.backing}.snapshot {ash.backing}'); ash.mount()
rig.agent('ash', *OPTIONS); rig.agent('birch'); time.sleep(5)
for alert in rig.tw('alerts'):
    if command := re.search(r'`tidewater (disk force-start[^`]*)`', alert['message']): print('the alert says:', command[1]); rig.tw(command[1]); break

def read_and_flush(): h = connect('cedar', 'follow/db', 20); found = h and read(h, BLOCK); return found if found and flush(h) else None
assert rig.until(read_and_flush, 30, 0.5); served = read_and_flush()
rig.current('db'); time.sleep(3); rig.tw('standby promote db')
assert rig.until(read_and_flush, 30, 0.5); found = read_and_flush()
state = f'the block read as {served} on ash after a flush, and reads as {found} on birch; alerts: {drive.alerts()}'
drive.verdict(found != served, f'a promotion changed the disk: {state}', state)
