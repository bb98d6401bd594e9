"""Under protocol version 9, a sector rots on a standby, and the guest writes another sector of its block. Both hosts lose power, and come back
with today's release. The logs of version 9 list only whole blocks, but the owner must keep its own flushed sector. It may wait, if its alert's advice then ends that.
With `control` today's
release runs from the start."""

import glob
import os
import sys
from pathlib import Path

from rigs import releases, sites
from rigs.hidden_damage import damage_unnoticed
from rigs.sites import NEW, OLD, Machine, until

newest = sites.BIN
if "control" not in sys.argv:
    sites.BIN = releases.version_9_binary()
ash, birch, cedar = Machine("ash", "agent"), Machine("birch", "agent"), Machine("cedar", "controller")
sites.start_all()
sites.create(ash)
sites.protect(birch, "")
(image,) = glob.glob(f"{birch.dir}/agent/copies/*/image.raw")


def standby_has(value: int, offset: int) -> bool:
    with open(image, "rb") as file:
        return os.pread(file.fileno(), 1, offset)[0] == value


assert until(lambda: standby_has(OLD, 0))
damage_unnoticed(image, 0)
ash.connect().pwrite(bytes([NEW]) * 512, 2048)
logs = [Path(it) for it in glob.glob(f"{birch.dir}/agent/copies/*/*") if Path(it).is_file()]
assert until(lambda: any(bytes([NEW]) * 512 in log.read_bytes() for log in logs))
ash.cut_power()
assert until(lambda: standby_has(NEW, 2048))
birch.cut_power()
cedar.kill()
sites.BIN = newest
sites.start_all()
assert until(lambda: ash.read() is not None or "either copy may be the right one" in str(sites.tw("alerts")), 60), sites.tw("alerts")
if ash.read() is None:
    assert "control" not in sys.argv
    print(sites.tw("alerts"))
    sites.tw("disk recover db --as standbys")
    sites.tw("standby remove db")
    assert until(lambda: ash.read() is not None, 60), sites.tw("alerts")
sites.verdict(ash.read() != OLD, "the owner serves the standby's damage", "the owner has kept its flushed sector")
