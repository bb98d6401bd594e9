"""A disk moves, which leaves a stale copy, and its new owner's agent is killed just afterwards. That starts again while another program has filled /dev/shm.
The memory is freed, the guest overwrites the disk and flushes, and a few seconds later the agent is killed once more.
The guest must read what it has flushed (P1, P6, P172), and above all nothing older without an error.

With `control` /dev/shm is never full."""
import os
import sys
import time
from pathlib import Path

import nbd
from rigs import buffers, drive, rig

MIB, SIZE = 1 << 20, 16 << 20
IS_CONTROL = 'control' in sys.argv
buffers.use_own_memory(); drive.Drive('ash'); drive.Drive('birch'); rig.start()
rig.tw(f'disk create db --size {SIZE} --host birch'); guest = rig.conn('birch', 'follow/db')
def write_all(value):
    for at in range(0, SIZE, MIB): guest.pwrite(bytes([value]) * MIB, at)
    guest.flush()

write_all(2); rig.tw('move start db --to ash --wait'); buffers.kill_agent()
if not IS_CONTROL: buffers.fill_memory()
rig.agent('ash'); assert drive.read(guest, 0, 30) == 2; time.sleep(0.5)
if not IS_CONTROL: os.remove(buffers.FILLER)
write_all(3); time.sleep(2.5); buffers.kill_agent(); rig.agent('ash')

failed = wrong = 0
for at in range(0, SIZE, MIB):
    try: wrong += guest.pread(MIB, at) != bytes([3]) * MIB
    except nbd.Error: failed += 1
time.sleep(3); print(Path(f'{rig.ROOT}/ash.log').read_text().count('repaired a damaged block'), 'blocks were repaired; the alerts are', drive.alerts())
drive.verdict(failed or wrong, f'of {SIZE // MIB} flushed MiB, {wrong} read as older data without an error, and {failed} give I/O errors', 'every flushed write is there')
