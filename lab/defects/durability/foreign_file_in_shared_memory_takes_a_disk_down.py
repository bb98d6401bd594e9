"""An agent is stopped in good order. When it starts again, a file of another user has the name that a disk's write buffer had. Everybody
can list /dev/shm and write to it. The disk needs nothing from that buffer, so it must be served. In `control` there is no such file."""

import os
import sys

from rigs import buffers, drive, rig

buffers.use_own_memory()
rig.start()
buffers.create_disk()
rig.tw("backup begin db --name monday")
rig.tw("backup end db --name monday")
assert drive.write(rig.conn("birch", "follow/db"), 1, 0)
[buffer] = buffers.write_buffers()
rig.agents["ash"]["p"].terminate()
rig.agents["ash"]["p"].wait()
if sys.argv[1:] != ["control"]:
    os.mknod(buffer)
    os.chown(buffer, 65534, 65534)
rig.agent("ash")
is_served = rig.until(lambda: buffers.read_afresh(0) == 1, 20)
print([alert["message"] for alert in rig.tw("alerts")])
drive.verdict(not is_served, "another user's file keeps a disk from being served", "the disk is served")
