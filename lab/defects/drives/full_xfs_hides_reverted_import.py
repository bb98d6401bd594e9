"""An imported image fills its own XFS volume, as a preallocated image does. It has a current sync standby. The volume is
snapshotted, the guest flushes a write, and the volume is reverted while the agent is stopped in good order. A full XFS refuses
to change the extended attribute that shows a revert, and the agent only logs that. So the owner serves old data with no alert,
although the standby has the write. journal/reverted-images.md admits to this. With `control`, the volume has free space."""
import os, sys
from rigs import in_place
from rigs.sites import *
store, ash, birch, volume = Machine('store', 'controller'), Machine('ash', 'agent'), Machine('birch', 'agent'), Machine('volume', '')
sh(f'set -e; umount {volume.dir}; truncate -s 0 {volume.device}; truncate -s 320M {volume.device}; mkfs.xfs -q -f {volume.device}; mount -o loop {volume.device} {volume.dir}')
ash.agent_options = ['--allow-import', volume.dir]; image = f'{volume.dir}/db.raw'
start_all()
sh(f'dd if=/dev/urandom of={image} bs=1M count=16 conv=fsync'); tw(f'disk import db --path {image} --host ash'); in_place.upgrade(tw); assert ash.write(OLD)
protect(birch)
if 'control' not in sys.argv:
    filler, size = os.open(f'{volume.dir}/filler', os.O_CREAT | os.O_WRONLY), 0
    for step in 1 << 24, 1 << 20, 1 << 16, 4096:
        try:
            while True: os.posix_fallocate(filler, size, step); size += step
        except OSError: pass
    os.close(filler)
snapshot = volume.snapshot()
if not ash.write(NEW): verdict(False, '', 'the write was refused')
time.sleep(12)
ash.running['agent'].terminate(); ash.running['agent'].wait(); ash.kill()
volume.revert(snapshot)
ash.start(); until(lambda: ash.read() is not None, 20); time.sleep(5)
seen = ash.read()
state = f'the standby is {tw("disk show db")["standby"]["state"]} and holds {birch.read()}; alerts {alerts()}'
verdict(seen == OLD, f'ash serves {seen} where {NEW} was flushed; {state}', f'read {seen}; {state}')
