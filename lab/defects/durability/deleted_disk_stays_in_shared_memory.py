"""An agent is killed while a guest commits, and the disk's change index is lost, so the copy is opened without its logs. The disk is then
deleted. Its write buffer, with the guest's last writes, must not stay in /dev/shm. In `control` the index is left alone."""

import glob
import os
import sys

from rigs import buffers, drive, rig

buffers.use_own_memory()
rig.start()
directory = buffers.create_disk()
guest = rig.conn("ash", "db")
buffers.commit_until_logged(guest, directory, 2)
buffers.kill_agent()
if sys.argv[1:] != ["control"]:
    for index in glob.glob(f"{directory}/intents.*"):
        os.truncate(index, 0)
rig.agent("ash")
assert rig.until(lambda: buffers.read_afresh(1000) == 2, 30)
assert rig.until(lambda: rig.tw("disk delete db") is not False, 30, 0.5)
assert rig.until(lambda: not os.path.exists(directory), 30)
drive.verdict(buffers.write_buffers(), "a deleted disk's data stays in /dev/shm", "nothing is left of the disk")
