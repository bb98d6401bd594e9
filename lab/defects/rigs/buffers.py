"""Gives a story a small /dev/shm of its own, and a disk on ash whose guest can make it start a log. Import this before rig."""

import contextlib
import glob
import os
import shutil
import sys

from rigs import drive, rig

FILLER = "/dev/shm/filler"


def use_own_memory(size: str = "32M") -> None:
    """Call this before any drive is made."""
    drive.sh(f"mount --bind {rig.ROOT} /mnt && mount -t tmpfs -o size={size} none /dev/shm")
    drive.sh(f"mkdir {rig.ROOT} && mount --move /mnt {rig.ROOT}")
    rig.mounts += [rig.ROOT, "/dev/shm"]


def fill_memory() -> None:
    with open(FILLER, "ab", buffering=0) as filler, contextlib.suppress(OSError):
        while True:
            filler.write(bytes(4096))


def write_buffers() -> list[str]:
    return glob.glob("/dev/shm/tidewater-writes-*")


def create_disk() -> str:
    """Returns the directory of its copy."""
    return os.path.dirname(rig.tw("disk create db --size 16M --host ash")["copies"][0]["path"])


def commit_until_logged(guest, directory: str, value: int) -> None:
    """Commits to the blocks from 1000 on, until the disk's log has one of those writes."""
    for block in range(1000, 4000):
        assert drive.write(guest, value, block)
        assert drive.flush(guest)
        with contextlib.suppress(FileNotFoundError), open(f"{directory}/log", "rb") as log:
            if bytes([value]) * 200 in log.read():
                return
    raise AssertionError("no log has started")


def record_of(log: bytes, value: int) -> int:
    """Returns where the first record starts that has a write of `value`. Each of its sectors ends with a stamp."""
    return log.index(bytes([value]) * 200) // 4096 * 4096


def kill_agent() -> None:
    rig.agents["ash"]["p"].kill()
    rig.agents["ash"]["p"].wait()


def put_back(host: str) -> None:
    """Restores the folder `backup`. With the argument `over` it is written into the host's own files. With `rebooted` too, the host has
    been mounted anew, and the identity is skipped because it is equal, as by `rsync --inplace`. With `image-only` all other files are skipped too."""
    data = f"{rig.ROOT}/{host}"
    if "over" not in sys.argv:
        shutil.rmtree(data)
    elif "rebooted" in sys.argv:
        drive.sh(f"rm {rig.ROOT}/backup/copies/*/identity && mount --bind {data} {data}")
        rig.mounts.append(data)
    elif "image-only" in sys.argv:
        drive.sh(f"find {rig.ROOT}/backup -type f ! -name image.raw -delete")
    drive.sh(f"cp {'-rT' if 'timeless' in sys.argv else '-aT'} {rig.ROOT}/backup {data}")


def read_afresh(block: int) -> int | None:
    guest = drive.connect("birch", "follow/db", 2)
    return drive.read(guest, block, 2) if guest else None
