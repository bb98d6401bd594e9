"""/dev/shm has little room, as in a container, and one disk's write buffer takes the rest. The agent is killed while it syncs several other
disks. It has had no memory in which to record those syncs, so they count as failed. The guests must only pause. In `control` there is room."""

import os
import sys
import time

from rigs import buffers, drive, rig

buffers.use_own_memory()
ash = drive.Drive("ash")
rig.start()
buffers.create_disk()
rig.tw("backup begin db --name monday")
rig.tw("backup end db --name monday")
guest, others = rig.conn("birch", "follow/db"), []
for number in range(6):
    rig.tw(f"disk create other{number} --size 16M --host ash")
    others.append(rig.conn("birch", f"follow/other{number}"))
if sys.argv[1:] != ["control"]:
    buffers.fill_memory()
    os.truncate(buffers.FILLER, os.path.getsize(buffers.FILLER) - (128 << 10))
assert all(drive.write(guest, 1, block) and drive.flush(guest) for block in range(10))
assert all(drive.write(other, 1, 0) for other in others)
ash["hung"] = 1
for other in others:
    other.aio_flush()
time.sleep(1)
rig.agents["ash"]["p"].kill()
ash["hung"] = 0
buffers.kill_agent()
rig.agent("ash")
goes_on = all(drive.flush(other, 30) for other in others)
drive.verdict(not goes_on, "a kill that lost nothing has disconnected guests", "the guests only paused")
