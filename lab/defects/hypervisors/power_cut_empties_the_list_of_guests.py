"""A guest on vhost-user is paused, and its memory is copied. It runs on and writes, and then its host loses power.
The copy must be refused, also under the name of the ended run (P132). Instead the agent's list of guests comes back without
that guest, and a run of which nothing is known takes any memory.

  xfs      `--data` has XFS, where a file that was renamed without a sync comes back empty.
  young    It has ext4, and the guest was booted just before.
  control  With either, that file system is synced just before the cut.
"""

import pathlib
import sys

from rigs import drive

# isort: split
from rigs import hypervisors, loopback, rig

ROOT, IS_XFS = pathlib.Path(rig.ROOT), "xfs" in sys.argv
REBOOTED = f'mount --bind {ROOT}/boot /proc/sys/kernel/random/boot_id && exec "$@"'
hypervisors.PROTOCOL, sys.excepthook = "vhost", drive.setup_failed

data = drive.Drive("ash", "400M", "xfs" if IS_XFS else "ext4")
loopback.begin("ash", "birch", "cedar")
hypervisors.create("cedar")
hypervisors.create("ash", "other")
neighbour = loopback.connect("ash", "follow/other")
hypervisors.attach("ash")
drive.sh(f"sync -f {data.dir}")
vm = hypervisors.boot("ash", 1)
if IS_XFS:
    drive.sh(f"sync -f {data.dir}")
vm.pause()
memory = vm.memory()
assert vm.writes(2), "the guest cannot go on"
if IS_XFS:
    assert all(loopback.writes(neighbour, 1, block) for block in range(0, 4096, 256)), "another disk cannot write"
if "control" in sys.argv:
    drive.sh(f"sync -f {data.dir}")

data.cut_power(rig.agents["ash"]["p"])
vm.quit()
data.mount()
listed = ROOT / "ash/runs.json"
print("the list has", listed.read_text() if listed.exists() else "gone")
(ROOT / "boot").write_text("5a5a5a5a-5a5a-4a5a-9a5a-5a5a5a5a5a5a\n")
spawn = rig.spawn
rig.spawn = lambda line, log: spawn(["unshare", "--mount", "sh", "-c", REBOOTED, "-", *line], log)
loopback.start_agent("ash")
hypervisors.await_agent("ash")
memory.name = hypervisors.ended_run()
hypervisors.expect_barred(hypervisors.restore(memory, "birch"), "a copy of the memory of a guest that ran on")
loopback.verdict(False, "", "the copy is refused")
