"""A disk has no replica and no backup, and its guest commits, so it has a log. One write meets a sector that the drive cannot write. Writes
to other blocks must go on, as they do in `control`, where the guest has not been committing. In `default` it makes 200 commits, whether or not they start a log.
In `part` the write covers only one sector of its block, and `xfs` after that gives the drive a file system that can share blocks."""

import sys

from rigs import buffers, drive, rig

ash = drive.Drive("ash", kind="xfs" if "xfs" in sys.argv else "ext4")
rig.start()
directory = buffers.create_disk()
guest = rig.conn("birch", "follow/db")
assert drive.write(guest, 1, 5)
assert drive.flush(guest)
ash["bad_start"] = ash.place(f"{directory}/image.raw", 5 * 4096)
ash["bad_end"] = ash["bad_start"] + 4096
if sys.argv[1:] == ["default"]:
    for block in range(1000, 1200):
        assert drive.write(guest, 2, block)
        assert drive.flush(guest)
elif sys.argv[1:] != ["control"]:
    buffers.commit_until_logged(guest, directory, 2)
if "part" in sys.argv:
    guest.pwrite(bytes([3]) * 512, 5 * 4096)
else:
    drive.write(guest, 3, 5)
assert rig.until(lambda: ash["hits"] > 0, 30)
has_failed = rig.until(lambda: not drive.write(guest, 4, 9), 5)
if "part" in sys.argv and not has_failed:
    assert drive.flush(guest)
    drive.verdict(guest.pread(4096, 5 * 4096) != bytes([3]) * 512 + bytes([1]) * 3584, "the moved block is wrong", "the block was moved")
drive.verdict(has_failed, "one bad sector makes writes to other blocks fail", "only the write to the bad sector failed")
