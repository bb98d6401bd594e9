"""An agent is killed while its guest commits, and two blocks of one record in the log are damaged. The disk is rightly not served. Its alert
must say how to get the rest of the data, and that must work. In `control` one block is damaged, and the disk is served whole."""

import pathlib
import sys

from rigs import buffers, drive, rig

drive.sh(f"mkdir {rig.ROOT}/saved")
rig.start("--allow-import", f"{rig.ROOT}/saved")
directory = buffers.create_disk()
guest = rig.conn("birch", "follow/db")
buffers.commit_until_logged(guest, directory, 2)
assert all(drive.write(guest, value, value) and drive.flush(guest) for value in (3, 4))
buffers.kill_agent()
log = pathlib.Path(directory, "log")
with log.open("r+b") as file:
    file.seek(buffers.record_of(file.read(), 3))
    file.write(bytes(4096 if "control" in sys.argv else 8192))
rig.agent("ash")
if "control" in sys.argv:
    drive.verdict(not rig.until(lambda: buffers.read_afresh(3) == 3, 30), "one bad block has cost a write", "the record was repaired")
assert rig.until(drive.alerts, 30)
assert buffers.read_afresh(3) is None, "the record had been settled"
advice = " ".join(alert["message"] for alert in rig.tw("alerts"))
print(advice)
drive.sh(f"cp {directory}/image.raw {rig.ROOT}/saved")
rig.tw(f"disk import new --host birch --path {rig.ROOT}/saved/image.raw")
assert drive.read(rig.conn("birch", "follow/new"), 1000) == 2
drive.verdict("disk import" not in advice, "the alert names no way that works", "the alert's way gives the data back")
