"""A tool writes to a plain export, and nobody can see it any more. The disk must not be reverted while that tool may come back.

  cut-off     Its agent is paused, and the owner's restart ends its session. The tool keeps two connections to that agent, one of them unused.
              The operator attaches the disk in order to revert it all the same, and detaches it. Neither connection may write afterwards.
  reconnects  Its agent is killed, and it opens the same export again by itself. Once it has closed that connection, the disk is reverted.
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
assert rig.until(lambda: [it["up"] for it in rig.tw("host list")] == [True, False] and rig.tw("disk show db")["serving"], 90, 0.5)


def reverts():
    try:
        rig.tw("snapshot revert db --name before")
    except RuntimeError:
        return False
    return True


if any(reverts() for _ in range(3)):
    loopback.verdict(True, "the disk is reverted, although a tool that has written may come back", "")

if case == "reconnects":
    loopback.start_agent("birch")
    loopback.hosts_up("birch")
    if reverts():
        loopback.verdict(True, "the disk is reverted, although the restarted agent knows nothing of its tool", "")
    tool = loopback.connect("birch", "follow/db")
    assert loopback.reads(tool, wait=30) == loopback.NEW and loopback.writes(tool, loopback.OTHER, wait=30)
    tool.shutdown()
    loopback.verdict(not rig.until(reverts, 60, 0.5), "the revert is refused after the tool has left", "the revert has waited for the tool")

assert rig.tw("disk attach db --host ash")
assert rig.until(reverts, 90, 0.5), "the revert of the attached disk is refused"
rig.tw("disk detach db --host ash")
birch.send_signal(signal.SIGCONT)
loopback.hosts_up("birch")
# A new client is served through the same agent.
assert rig.until(lambda: loopback.reads(loopback.connect("birch", "follow/db")) == loopback.OLD, 30), "birch does not serve"
has_written = any(loopback.writes(it, loopback.OTHER, wait=15) for it in (tool, idle))
found = loopback.reads(loopback.connect("ash", "follow/db"), wait=30)
assert found is not None, "the disk cannot be read"
loopback.verdict(has_written or found != loopback.OLD, "a tool from before the revert has written", "the tool gets only errors")
