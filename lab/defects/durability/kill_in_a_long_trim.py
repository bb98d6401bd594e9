"""A thick disk is on a file system that cannot zero a range, so a trim is a long series of writes. Its agent is killed during one.
Each block must then read as its old data or as zeroes (P5, P6)."""
import os
import time

import nbd
from rigs import drive, rig

SIZE, MIB = 512 << 20, 1 << 20
rig.start(names=['ash'])
rig.tw(f'disk create db --size {SIZE} --host ash --thick')
guest = rig.conn('ash', 'follow/db')
for offset in range(0, SIZE, 16 * MIB):
    guest.pwrite(b'x' * (16 * MIB), offset)
guest.flush()
image = os.open(rig.image('ash'), os.O_RDONLY)
cookie = guest.aio_trim(SIZE, 0)
guest.poll(0)
assert rig.until(lambda: os.pread(image, 1, 0) == b'\0', 10, 0.001)
for signal, seconds in (19, 0.2), (18, 0.01):  # This stands for a slower drive.
    rig.agents['ash']['p'].send_signal(signal)
    time.sleep(seconds)
rig.agents['ash']['p'].kill()
rig.agents['ash']['p'].wait()
assert os.pread(image, 1, SIZE - 1) == b'x', 'the trim had ended'
rig.agent('ash')
guest, failed = drive.connect('ash', 'follow/db', 30), 0
for offset in range(0, SIZE, MIB):
    try:
        assert set(guest.pread(MIB, offset)) <= {0, ord('x')}
    except nbd.Error:
        failed += 1
drive.verdict(failed, f'{failed} MiB that nothing has damaged cannot be read', 'every block is the old one or zeroes')
