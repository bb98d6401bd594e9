"""A client has written through the owner's host. That host's agent is killed, loses its copy, and rebuilds it from the sync standby.
The client may come back with its cache, so a revert must be refused for its sake (P275)."""

import glob
import shutil
import signal

import nbd
from rigs import hosts_rig as rig

for name in "ac":
    rig.agent(name)
rig.start()
rig.create("db", "a", 16)
rig.tw("standby add db --to c --sync")
rig.tw("snapshot create db --name before")
rig.await_("the standby", lambda: rig.show("db")["standby"]["can_promote"])
client = nbd.NBD()
client.connect_uri(rig.follow("db", "a"))
client.pwrite(b"1" * 4096, 0, nbd.CMD_FLAG_FUA)
epoch = rig.show("db")["epoch"]
rig.stop("a", signal.SIGKILL)
(copy,) = glob.glob(f"{rig.ROOT}/a/data/copies/*")
shutil.rmtree(copy)
rig.agent("a")
rig.await_("the rebuild", lambda: (shown := rig.show("db"))["epoch"] > epoch and shown["serving"] and shown["owner"] == "a")

said = rig.tell("snapshot revert db --name before").said
rig.verdict("plain export" not in said, f"the revert knows nothing of the client: {said}", "the revert waits for the client")
