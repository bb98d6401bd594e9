"""Version 9 has imported a disk in place, which its upgraded host is still copying. The registry is lost while the standby's host is paused, so the disk waits.
`disk show` must go on listing the file, because an operator may delete one that it does not list. In `control` no host is paused.
This needs the executable of `scripts/build-previous`."""

import os
import signal
import sys
from pathlib import Path

from rigs import upgrades as common

# isort: split
from rigs import loopback

# isort: split
from rigs import rig

# isort: split
from rigs.loopback import ROOT, agents, show, tw, until, verdict

CURRENT = rig.BIN
loopback.BIN = rig.BIN = common.version_9_binary()
rig.ENV["TIDEWATER_HOLD_AT"] = "own-image"
image = Path(ROOT, "imports", "db.raw")
image.parent.mkdir()
image.write_bytes(os.urandom(4 << 20))
loopback.start_controller()
loopback.start_agent("ash", "--allow-import", str(image.parent))
loopback.start_agent("birch")
loopback.hosts_up("ash", "birch")
tw(f"disk import db --path {image} --host ash")
loopback.protect("db", "birch")

loopback.BIN = rig.BIN = CURRENT
loopback.stop_controller()
for host in "ash", "birch":
    agents[host]["p"].terminate()
    agents[host]["p"].wait()
rig.ENV["TIDEWATER_STALL_DIR"] = ROOT
Path(ROOT, "while-migrating").write_text("600000")
loopback.start_controller()
loopback.start_agent("birch")
loopback.start_agent("ash")
assert until(lambda: "image_in_place" in str(tw("alerts")), 60)

loopback.restore()
for agent in agents.values():
    agent["p"].send_signal(signal.SIGSTOP)
for host in ["ash", "birch"] if "control" in sys.argv else ["ash"]:
    agents[host]["p"].send_signal(signal.SIGCONT)
loopback.start_controller()
assert until(show, 30)
if until(lambda: str(image) in str(show()), 20, 0.2):
    verdict(False, "", "the file is listed")
print([(it["role"], it["path"]) for it in show()["copies"]], show()["waiting"])
verdict(True, "the disk's file is not listed", "")
