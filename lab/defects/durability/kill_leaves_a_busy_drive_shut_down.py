"""An agent has no io_uring, as before Linux 6.5, and is killed during a flush that succeeds. Its drive cannot be unmounted, so the next agent must go on
with it, and serve all that was flushed. Once the obstacle has gone, the next such kill must be followed by a replay.

    shell       a program has its working directory there
    namespace   a container has the file system in mounts of its own
    control     nothing is in the way"""

import sys
import time

from rigs import drive, rig, units
from rigs.old_kernel import forbid_io_uring

ash = drive.Drive("ash", "200M")


def serves(value: int) -> bool:
    "Whether the disk has `value` flushed in that block, and takes the next."
    guest = drive.connect("ash", "follow/db", 2)
    return bool(guest) and drive.read(guest, value) == value and drive.write(guest, value + 1, value + 1) and drive.flush(guest)


def kill_during_a_flush() -> None:
    guest = drive.connect("ash", "follow/db")
    assert drive.write(guest, 9, 9)
    ash["hung"] = 1
    assert not drive.finish(guest, guest.aio_flush(), 1)
    rig.agents["ash"]["p"].kill()
    ash["hung"] = 0
    rig.agents["ash"]["p"].wait()
    rig.agent("ash")


forbid_io_uring()
systemd = units.of_agent("ash")
rig.start(names=["ash"])
rig.tw("disk create db --size 16M --host ash")
assert rig.until(lambda: serves(0), 30)
commands = {"shell": ["env", "--chdir", ash.dir], "namespace": ["unshare", "--mount", "--propagation", "private"], "control": []}
obstacle = rig.spawn([*commands[sys.argv[1]], "sleep", "600"], "obstacle")
time.sleep(1)
kill_during_a_flush()
is_served = rig.until(lambda: serves(1), 40)
assert "may have failed a flush as the last agent died" in rig.log("ash"), "the kill has missed the flush"
if not is_served:
    drive.verdict(True, f"a kill has stopped the disk: {systemd.log()}", "")

obstacle.kill()
obstacle.wait()
kill_during_a_flush()
is_served = rig.until(lambda: serves(2), 40)
drive.verdict(not is_served or systemd.replays() != 1 + ("control" in sys.argv), f"after the second kill: {systemd.log()}", "the disk has gone on")
