"""/dev/shm is full as the guest of a disk with no replica begins to commit, so the disk's log starts without a write buffer. Every write then
reaches the image before it is answered. The agent is killed, which loses nothing, so the guest must only pause.

In `freed` the memory is freed again, and the disk must then get its buffer. In `control` /dev/shm is never full."""

import os
import sys

from rigs import buffers, drive, rig

buffers.use_own_memory()
rig.start()
directory = buffers.create_disk()
guest = rig.conn("birch", "follow/db")
assert drive.write(guest, 1, 0)
assert drive.flush(guest)
if sys.argv[1:] != ["control"]:
    buffers.fill_memory()
buffers.commit_until_logged(guest, directory, 2)
if sys.argv[1:] == ["freed"]:
    os.remove(buffers.FILLER)

    def is_buffered() -> bool:
        assert drive.write(guest, 3, 1)
        assert drive.flush(guest)
        return any(os.stat(path).st_blocks * 512 > 8192 for path in buffers.write_buffers())

    drive.verdict(not rig.until(is_buffered, 15), "each write still waits for a sync", "the buffer is in use again")
assert drive.write(guest, 3, 1)
buffers.kill_agent()
rig.agent("ash")
goes_on = drive.flush(guest, 30) and drive.read(guest, 1) == 3
drive.verdict(not goes_on, "a kill that lost nothing has disconnected the guest", "the guest only paused")
