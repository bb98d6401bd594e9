"""A sector rots on a sync standby, and `disk verify` finds that. The guest writes another sector of the same block. The owner loses
power before it has logged that write, and the standby's agent restarts. The owner must keep its own flushed sector. With `control`,
the standby's agent keeps running. This needs the debug binary."""

import glob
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
damage_unnoticed(image, 0)
assert sites.run("disk verify db").returncode == 1
assert until(lambda: "copy_differs" in sites.alerts())

guest = ash.connect()
stall.write_text("60000")
sites.finish(guest, guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray([NEW]) * 512), 1024), 0.5)
assert until(lambda: not stall.exists()), "this needs the debug binary"
ash.cut_power()
if sys.argv[1:] != ["control"]:
    birch.kill()
    birch.start()
ash.start()
assert until(lambda: ash.read() is not None, 60)
sites.verdict(ash.read() != OLD, "the owner serves the standby's damage", "the owner has kept its flushed sector")
