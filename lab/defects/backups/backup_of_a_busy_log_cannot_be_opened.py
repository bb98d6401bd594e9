"""A host's files are backed up, slowly, while the guest of a disk with no replica commits. The host loses its storage, and the backup is put
back. Its parts of the log are of different ages. The operator must be able to get the disk back, as in
`control`, where the guest is idle."""

import os
import pathlib
import shutil
import sys

from rigs import buffers, drive, rig

rig.start()
directory = buffers.create_disk()
guest = rig.conn("birch", "follow/db")
buffers.commit_until_logged(guest, directory, 2)
drive.sh(f"cp -a {rig.ROOT}/ash {rig.ROOT}/backup")
if sys.argv[1:] != ["control"]:
    # The backup pauses in the middle of the log, and the guest's records pass that place meanwhile.
    log = pathlib.Path(directory, "log")
    earlier = log.read_bytes()
    assert all(drive.write(guest, value, value) and drive.flush(guest) for value in (3, 4))
    later = log.read_bytes()
    place = buffers.record_of(later, 4)
    pathlib.Path(str(log).replace("/ash/", "/backup/")).write_bytes(earlier[:place] + later[place:])
buffers.kill_agent()
shutil.rmtree(f"{rig.ROOT}/ash")
os.rename(f"{rig.ROOT}/backup", f"{rig.ROOT}/ash")
rig.agent("ash")


def is_served() -> bool:
    rig.tw("disk force-start db", check=False)
    if "copy_kept" in drive.alerts():
        rig.tw("disk recover db --as new --from ash")
        return drive.read(rig.conn("birch", "follow/new"), 1000) == 2
    return buffers.read_afresh(1000) == 2


has_started = rig.until(is_served, 15)
print([alert["message"] for alert in rig.tw("alerts")])
drive.verdict(not has_started, "a restored copy cannot be started at all", "the restored copy is served")
