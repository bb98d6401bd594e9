"""An image is imported from a file system that has no extended attributes, here FUSE. `disk import` exits 0 with no warning. The disk has a
current sync standby. The image's volume is snapshotted, the guest flushes a write, and the volume is reverted while the agent is stopped in
good order. The owner then serves old data with no alert, although the standby has the write. docs/reboots.md admits to this.
With `alone` the disk has no standby, so its writes are not tracked. Needs gcc and /dev/fuse."""
import os, sys
from rigs import in_place
from rigs import drive, rig; import os, shutil, subprocess as sp, sys, time
from rigs.drive import connect, read, sh, write
import nbd
OLD, NEW = 1, 2
folder = f'{rig.ROOT}/volume'; image, backing, control = f'{folder}/db.raw', f'{rig.ROOT}/backing', f'{rig.ROOT}/control'
sh(f'mkdir {folder}; touch {image}; truncate -s 4096 {control}; dd if=/dev/urandom of={backing} bs=1M count=16')
def mount():
    server = sp.Popen([drive.build('faulty_drive'), backing, image, control, '512'], stdout=sp.PIPE); assert server.stdout.readline()
    rig.procs.append(server); return server
server = mount(); rig.mounts.append(image)
flags = '--allow-import', folder
rig.start(*flags)
imported = sp.run([rig.BIN, *f'disk import db --path {image} --host ash'.split()], env=rig.ENV, capture_output=True, text=True)
print('import: exit', imported.returncode, repr(imported.stderr))
if imported.returncode == 1 and 'attribute' in imported.stderr: drive.verdict(False, '', 'the import was refused')
imported.check_returncode(); in_place.upgrade(rig.tw)
h = connect('ash', 'db'); assert write(h, OLD, 0, flags=nbd.CMD_FLAG_FUA)
if 'alone' not in sys.argv: rig.tw('standby add db --to birch --sync'); rig.current('db')
time.sleep(3)
def files_beside(): return [f'{folder}/{name}' for name in os.listdir(folder) if name != 'db.raw']  # They count as part of the volume.
shutil.copy(backing, backing + '.snapshot'); beside = {path: open(path, 'rb').read() for path in files_beside()}
assert write(h, NEW, 0, flags=nbd.CMD_FLAG_FUA); h.shutdown(); time.sleep(12)
rig.agents['ash']['p'].terminate(); rig.agents['ash']['p'].wait()
sh(f'umount {image}'); server.wait(); shutil.copy(backing + '.snapshot', backing); mount()
for path in files_beside(): os.remove(path)
for path, data in beside.items(): open(path, 'wb').write(data)
rig.agent('ash', *flags); time.sleep(8)
def first_byte(host): h = connect(host, 'db'); return h and read(h, 0)
seen = first_byte('ash')
state = f'the standby is {(rig.standby("db") or {}).get("state")} and holds {first_byte("birch")}; alerts {drive.alerts()}'
drive.verdict(seen == OLD, f'ash serves {seen} where {NEW} was flushed; {state}', f'read {seen}; {state}')
