"""A host has one disk under --data, and one imported image on a volume of its own. That volume hangs, as a network file system can, and
the host reboots in good order. (A FUSE mount that nobody answers stands for it.) The agent's first report waits for every copy, so the host stays silent, and the disk on the sound drive
is not served either. 8e5dcba9 bounded that wait only for hosts that have a --drive, and journal/drives.md admits to the rest.
With `drive`, the host has a second drive, as a control."""
import os, sys
from rigs import in_place
import ctypes, os, sys
from rigs.sites import *
store, ash, volume, second = Machine('store', 'controller'), Machine('ash', 'agent'), Machine('volume', ''), Machine('second', '')
os.mkdir(mount := f'{volume.dir}/nfs')
ash.agent_options = ['--allow-import', volume.dir, *(['--drive', second.dir] if 'drive' in sys.argv else [])]
start_all(); create(ash)
sh(f'truncate -s 16M {mount}/other.raw'); tw(f'disk import other --path {mount}/other.raw --host ash'); in_place.upgrade(tw); assert ash.write(OLD, export='other')
ash.running['agent'].terminate(); ash.running['agent'].wait(); ash.kill()
for m in ash, second: sh(f'umount {m.dir}; mount -o loop {m.device} {m.dir}')
fuse = os.open('/dev/fuse', os.O_RDWR)
assert ctypes.CDLL(None).mount(b'hung', mount.encode(), b'fuse', 0, b'fd=%d,rootmode=40000,user_id=0,group_id=0' % fuse) == 0
try:
    ash.start(); began = time.time()
    is_served = until(lambda: ash.read(wait=1) == OLD, 45); waited = time.time() - began; time.sleep(8)
    state = f'after {waited:.0f} s ash is {"up" if tw("host list")[0]["up"] else "down"}, and the alerts are {alerts()}'
finally: os.close(fuse); ctypes.CDLL(None).umount2(mount.encode(), 2)
if not is_served: state += f'; once the volume worked again, db was served: {until(lambda: ash.read() == OLD, 20)}'
verdict(not is_served, f'db, which is on a sound drive, is not served: {state}', state)
