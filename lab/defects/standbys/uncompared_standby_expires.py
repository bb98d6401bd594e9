"""A bit flips in an owner's image, and a power cut costs that block its checksum, so its standby has the only sound block. The standby's
host is evacuated while the link between the two is down, so the standby is replaced without a comparison. Its copy must not expire,
and an alert must say so. With `control` the link stays up."""

import glob
import os
import sys
from pathlib import Path

from rigs import sites
from rigs.sites import OLD, OTHER, Machine, until

DAMAGED = OLD ^ 0x80
ash, birch, cedar = Machine("ash", "agent"), Machine("birch", "agent"), Machine("cedar", "agent controller")
cedar.command = lambda role: Machine.command(cedar, role) + (["--keep-stale", "3s"] if role == "controller" else [])
sites.start_all()
sites.create(ash)
# An owner keeps a separate checksum of its last few writes. These also leave their region open for 16 s at least.
for block in range(1, 9):
    assert ash.write(OTHER, block)
sites.protect(birch, "")


def sound_images() -> list[str]:
    images = glob.glob(f"{sites.ROOT}/*/agent/copies/*/*.raw")
    return [image for image in images if Path(image).read_bytes()[:4096] == bytes([OLD]) * 4096]


assert until(lambda: len(sound_images()) == 2)
(folder,) = glob.glob(f"{ash.dir}/agent/copies/*")
place = os.stat(folder)
with open(f"{folder}/image.raw", "r+b", buffering=0) as image:
    image.write(bytes([DAMAGED]))
    os.fsync(image)
if "control" not in sys.argv:
    sites.cut(ash, birch)
ash.cut_power()
# The machines share one /dev/shm, which a real power cut would empty.
for memory in glob.glob(f"/dev/shm/tidewater-written-0-{place.st_dev:x}-{place.st_ino:x}-*"):
    os.remove(memory)
ash.start()
assert until(lambda: ash.read() == DAMAGED), "the block has kept its checksum"
sites.tw("evacuate --host birch")
assert until(lambda: sites.tw("disk show db")["standby"]["host"] == "cedar", 60), sites.tw("alerts")
if "control" not in sys.argv:
    sites.heal(ash, birch)
is_gone = until(lambda: not sound_images(), 20)
print(sites.copies(), sites.alerts())
is_silent = not {"copy_kept", "copy_differs"} & set(sites.alerts())
sites.verdict(is_gone or is_silent, "the only sound version of a block " + ("has expired" if is_gone else "has no alert"), "the sound block is kept")
