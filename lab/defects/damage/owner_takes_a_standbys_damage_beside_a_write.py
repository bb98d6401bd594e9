"""Two sectors rot on a sync standby, and nobody knows. The guest writes another sector of the same block. The owner loses power before it
has logged that write, and the standby's agent restarts. The owner must keep its own flushed sector. With `logged` the owner has logged that
write, and lacks only a later one elsewhere. With `twice` it loses power again before the standby is back.
With `control` the standby's agent keeps running. This needs the debug binary."""

import glob
import os
import sys
from pathlib import Path

import nbd
from rigs import sites
from rigs.hidden_damage import damage_unnoticed
from rigs.sites import NEW, OLD, Machine, until

ash, birch = Machine("ash", "agent"), Machine("birch", "agent")
Machine("cedar", "controller")
stall = Path(sites.ROOT, "batch-before-intent")
sites.ENV["TIDEWATER_STALL_DIR"] = sites.ROOT
sites.start_all()
sites.create(ash)
sites.protect(birch)
(image,) = glob.glob(f"{birch.dir}/agent/copies/*/image.raw")
with open(image, "r+b", buffering=0) as file:
    assert until(lambda: os.pread(file.fileno(), 1, 0)[0] == OLD)
damage_unnoticed(image, 0)

guest, offset = ash.connect(), 1024
if "logged" in sys.argv:
    guest.pwrite(bytes([NEW]) * 512, offset, nbd.CMD_FLAG_FUA)
    offset = 8192
stall.write_text("60000")
sites.finish(guest, guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray([NEW]) * 512), offset), 0.5)
assert until(lambda: not stall.exists()), "this needs the debug binary"
ash.cut_power()
if "control" not in sys.argv:
    birch.kill()
    if "twice" in sys.argv:
        ash.start()
        assert until(lambda: "disk_waiting" in sites.alerts(), 60)
        ash.cut_power()
    birch.start()
ash.start()
assert until(lambda: ash.read() is not None, 60)
assert "control" in sys.argv or ash.connect().pread(512, offset)[0] == NEW, "no tail was taken over"
sites.verdict(ash.read() != OLD, "the owner serves the standby's damage", "the owner has kept its flushed sector")
