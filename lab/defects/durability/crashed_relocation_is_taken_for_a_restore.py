"""An agent is killed when it has moved a disk to its other drive, and has not stored yet that the new files are current. The image is a new
file with a new time, like one from a backup. The disk must be served again with no operator."""

import os
import time

from rigs import buffers, drive, rig

STALL = f"{rig.ROOT}/migration-before-fingerprint"
SECOND = ("--drive", f"{rig.ROOT}/second")

rig.ENV["TIDEWATER_STALL_DIR"] = rig.ROOT
rig.start()
buffers.create_disk()
os.mkdir(SECOND[1])
buffers.kill_agent()
rig.agent("ash", *SECOND)
assert rig.until(lambda: buffers.read_afresh(0) is not None, 30)
guest = rig.conn("birch", "follow/db")
assert drive.write(guest, 3, 0)
assert drive.flush(guest)
time.sleep(4)
with open(STALL, "w") as stall:
    stall.write("600000")
rig.tw(f"evacuate --host ash --drive {rig.ROOT}/ash")
assert rig.until(lambda: not os.path.exists(STALL), 60)
buffers.kill_agent()
rig.agent("ash", *SECOND)
drive.verdict(not rig.until(lambda: buffers.read_afresh(0) == 3, 30), "a sound disk waits", "the disk is served")
