"""An owner has damage that is older than its checksums, and its standby has the only sound block. The standby's host is evacuated while the
link between the two is down, so the standby is replaced without a comparison. Its copy must not expire with no alert. With `control` the link
stays up."""

import glob
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import sites
from hidden_damage import damage_unnoticed
from sites import OLD, OTHER, Machine, until

ash, birch, cedar = Machine("ash", "agent"), Machine("birch", "agent"), Machine("cedar", "agent controller")
cedar.command = lambda role: Machine.command(cedar, role) + (["--keep-stale", "3s"] if role == "controller" else [])
sites.start_all()
sites.create(ash)
# An owner keeps a separate checksum of its last few writes.
for block in range(1, 9):
    assert ash.write(OTHER, block)
sites.protect(birch, "")


def sound_images() -> list[str]:
    images = glob.glob(f"{sites.ROOT}/*/agent/copies/*/*.raw")
    return [image for image in images if Path(image).read_bytes()[:4096] == bytes([OLD]) * 4096]


assert until(lambda: len(sound_images()) == 2)
damage_unnoticed(glob.glob(f"{ash.dir}/agent/copies/*/image.raw")[0], 0)
if "control" not in sys.argv:
    sites.cut(ash, birch)
sites.tw("evacuate --host birch")
assert until(lambda: sites.tw("disk show db")["standby"]["host"] == "cedar", 60), sites.tw("alerts")
if "control" not in sys.argv:
    sites.heal(ash, birch)
is_gone = until(lambda: not sound_images(), 20)
print(sites.copies(), sites.alerts())
sites.verdict(is_gone, "the only sound version of a block has expired", "the sound block is kept")
