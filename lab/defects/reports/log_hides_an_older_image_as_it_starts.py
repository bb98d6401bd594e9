"""A disk has no replica. Its image is copied, and the guest then flushes a write. Later the guest begins to commit, so that the disk starts a
log, and the agent is killed. The older image is put back. That must be noticed, as it is in `control`, where no log starts."""

import os
import sys

from rigs import buffers, drive, rig

rig.start()
directory = buffers.create_disk()
guest = rig.conn("birch", "follow/db")
drive.sh(f"cp {directory}/image.raw {rig.ROOT}/older.raw")
assert drive.write(guest, 1, 0)
assert drive.flush(guest)
assert rig.until(lambda: os.path.exists(f"{directory}/last-write"), 30)
if sys.argv[1:] != ["control"]:
    buffers.commit_until_logged(guest, directory, 2)
buffers.kill_agent()
drive.sh(f"cp {rig.ROOT}/older.raw {directory}/image.raw")
rig.agent("ash")
assert rig.until(lambda: "rolled back" in rig.log("ash") or buffers.read_afresh(0) is not None, 30)
found = buffers.read_afresh(0)
print(f"flushed 1, read {found}; alerts: {drive.alerts()}")
drive.verdict(found == 0, "an older image is served, and nothing says so", "the older image was noticed")
