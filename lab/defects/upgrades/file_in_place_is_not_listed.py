"""Version 9 has imported a disk in place, whose host has yet to be upgraded from the last release. The registry is lost while the standby's host is paused, so the disk waits.
`disk show` must go on listing the file, because an operator may delete one that it does not list. In `control` no host is paused.
This needs the executable of `scripts/build-previous`."""

import os
import signal
import sys
import time
from pathlib import Path

from rigs import upgrades as common

# isort: split
from rigs import loopback

# isort: split
from rigs import rig

# isort: split
from rigs.loopback import ROOT, agents, connect, reads, show, tw, until, verdict, writes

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
loopback.start_controller()
loopback.start_agent("birch")
loopback.BIN = rig.BIN = common.previous_binary()
loopback.start_agent("ash")
loopback.BIN = rig.BIN = CURRENT
assert until(lambda: writes(connect("ash", "follow/db"), 5), 30)
time.sleep(2)

loopback.restore()
# The last release begins the new registry, so that it admits ash. It hears no host.
for agent in agents.values():
    agent["p"].send_signal(signal.SIGSTOP)
loopback.BIN = rig.BIN = common.previous_binary()
loopback.start_controller()
assert until(lambda: tw("host list") == [])
loopback.stop_controller()
loopback.BIN = rig.BIN = CURRENT
for host in ["ash", "birch"] if "control" in sys.argv else ["ash"]:
    agents[host]["p"].send_signal(signal.SIGCONT)
loopback.start_controller()
assert until(show, 30)
if until(lambda: str(image) in str(show()), 20, 0.2):
    verdict(False, "", "the file is listed")
print([(it["role"], it["path"]) for it in show()["copies"]], show()["waiting"])
image.unlink()
agents["birch"]["p"].send_signal(signal.SIGCONT)
loopback.kill("ash")
loopback.start_agent("ash")
is_served = until(lambda: reads(connect("ash", "follow/db")) == 5, 20)
verdict(True, f"the disk's file is not listed. Once it is deleted, served is {is_served}", "")
