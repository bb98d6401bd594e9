"""A tool has only read through a plain export when its agent restarts, and the disk is reverted. It opens the export again by itself,
and writes from what it had read before. That write must fail, or else the revert must be refused (P275)."""

from rigs import loopback, rig

loopback.begin("ash", "birch")
rig.tw("disk create db --size 16M --host ash")
rig.tw("snapshot create db --name before")
filler = loopback.connect("ash", "follow/db")
assert loopback.writes(filler, loopback.NEW, wait=30)
filler.shutdown()
tool = loopback.connect("birch", "follow/db")
assert loopback.reads(tool, wait=30) == loopback.NEW
loopback.kill("birch")
loopback.start_agent("birch")
loopback.hosts_up("birch")
if not rig.until(lambda: rig.tw("snapshot revert db --name before") is not False, 45, 0.5):
    loopback.verdict(False, "", "the revert is refused")
has_written = loopback.writes(loopback.connect("birch", "follow/db"), loopback.NEW, wait=15)
loopback.verdict(has_written, "a tool has written what it had read before the revert", "the tool cannot write")
