"""A client has written through a plain export. The disk's sync standby loses its copy, and is seeded again. Later the owner's agent is killed,
and the standby is promoted. The client may come back with its cache, so a revert must be refused for its sake (P275).

  control  The standby's agent restarts, but keeps its copy.
"""

import glob
import shutil
import signal
import time

import nbd
from rigs import hosts_rig as rig

for name in "ac":
    rig.agent(name)
rig.start()
rig.create("db", "a", 16)
rig.protect("db", "c")
rig.tw("snapshot create db --name before")
client = rig.connect(rig.follow("db", "a"))
client.pwrite(b"1" * 4096, 0, nbd.CMD_FLAG_FUA)
time.sleep(1)

rig.stop("c", signal.SIGKILL)
if not rig.IS_CONTROL:
    (copy,) = glob.glob(f"{rig.ROOT}/c/data/copies/*")
    shutil.rmtree(copy)
rig.agent("c")
time.sleep(8)
rig.await_("the standby", lambda: (it := rig.show("db")["standby"])["state"] == "current" and it["can_promote"])
client.pwrite(b"2" * 4096, 0, nbd.CMD_FLAG_FUA)
time.sleep(8)

rig.stop("a", signal.SIGKILL)
rig.tw("standby promote db")
rig.await_("the new owner", lambda: (it := rig.show("db"))["serving"] and it["owner"] == "c")
time.sleep(2)
done = rig.tell("snapshot revert db --name before")
if done.returncode:
    rig.verdict("plain export" not in done.said, f"the revert knows nothing of the client: {done.said}", "the revert waits for the client")
# The client's agent returns, and the client opens its export again, as one that reconnects by itself does.
rig.agent("a")
rig.await_("the hosts", rig.hosts_up)
rig.connect(rig.follow("db", "a")).pwrite(b"3" * 4096, 4096, nbd.CMD_FLAG_FUA)
rig.verdict(True, "the disk is reverted under a client that has written, and that client writes on afterwards")
