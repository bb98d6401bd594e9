"""A tool writes to a plain export, and its disk is reverted while nobody can see that tool. It must not write afterwards.

  cut-off     Its agent is paused, and the owner's restart ends its session. The tool keeps two connections to that agent, one of them unused.
  reconnects  Its agent is killed, and it opens the same export again by itself.
"""

import signal
import sys

from rigs import loopback, rig

case = sys.argv[1]
loopback.begin("ash", "birch")
rig.tw("disk create db --size 16M --host ash")
assert loopback.writes(loopback.connect("ash", "follow/db"), loopback.OLD, wait=30)
rig.tw("snapshot create db --name before")
idle, tool = loopback.connect("birch", "follow/db"), loopback.connect("birch", "follow/db")
assert idle and loopback.writes(tool, loopback.NEW, wait=30)

birch = rig.agents["birch"]["p"]
birch.send_signal(signal.SIGSTOP if case == "cut-off" else signal.SIGKILL)
loopback.kill("ash")
loopback.start_agent("ash")
assert rig.until(lambda: rig.tw("snapshot revert db --name before") is not False, 90, 0.5), "the revert is refused"

if case == "cut-off":
    birch.send_signal(signal.SIGCONT)
else:
    loopback.start_agent("birch")
loopback.hosts_up("birch")
# A new client is served through the same agent.
assert rig.until(lambda: loopback.reads(loopback.connect("birch", "follow/db")) == loopback.OLD, 30), "birch does not serve"
if case == "reconnects":
    tool = loopback.connect("birch", "follow/db")
has_written = any(loopback.writes(it, loopback.OTHER, wait=15) for it in (tool, idle))
found = loopback.reads(loopback.connect("ash", "follow/db"), wait=30)
assert found is not None, "the disk cannot be read"
loopback.verdict(has_written or found != loopback.OLD, "a tool from before the revert has written", "the tool is disconnected")
