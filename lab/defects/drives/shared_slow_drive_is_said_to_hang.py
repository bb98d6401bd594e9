"""Owners and their sync standbys share one drive, which often stalls twice in a row, for less than 1.5 s in all. No standby's drive must be said
to hang, because the owner's is no faster. In `control` the drive stays fast."""

import atexit
import os
import time

from rigs import slow_drives as slow

DISKS = [f"db{number}" for number in range(6)]

drive = slow.agent_on_drive("birch")
os.mkdir(f"{drive.dir}/ash")
os.symlink(f"{drive.dir}/ash", f"{slow.ROOT}/ash")
slow.agent("ash")
slow.mount("store", "-t tmpfs none")
slow.start()
for disk in DISKS:
    slow.create(disk, "ash", 4)
    slow.protect(disk, "birch")
writers = [slow.Writer(disk, 100, 1) for disk in DISKS]
atexit.register(drive.__setitem__, "hung", 0)
for gap_millis in range(1, 21):
    for pause in (gap_millis / 1000, 1):
        drive["hung"] = not slow.IS_CONTROL
        time.sleep(0.55)
        drive["hung"] = 0
        time.sleep(pause)
for writer in writers:
    writer.check()
with open(f"{slow.ROOT}/log") as log:
    count = log.read().count("drive does not answer")
state = f"standbys were given up {sum(slow.show(disk)['epoch'] - 1 for disk in DISKS)} times"
slow.verdict(count, f"{state}, and their drive was said to hang {count} times", state)
