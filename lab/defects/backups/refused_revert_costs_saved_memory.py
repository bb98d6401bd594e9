"""A VM's memory has been saved, and its hypervisor has exited. The operator tries a revert, which is refused for lack of room, and
changes no data. The memory still matches the disk, so it must be restored, and the attachment's export must still work (P61, P133).

  control  No revert is tried.
"""

import re
import subprocess
import sys

from rigs import hosts_rig as rig

GUEST = """
import nbd, sys
link = nbd.NBD()
link.set_uri_allow_local_file(True)
link.connect_uri(sys.argv[1])
if sys.argv[2] == "fill":
    for at in range(256):
        link.pwrite(b"1" * (1 << 20), at << 20)
else:
    for at in range(0, 256, 16):
        link.zero(16 << 20, at << 20)
link.flush()
link.shutdown()
"""

rig.drive("a", "640M")
rig.agent("a")
rig.start()
rig.create("db", "a", 256)
attached = rig.tw("disk attach db --host a")


def ended_run():
    return next(iter(re.findall(r'"ended_run": *"([^"]+)"', rig.run("disk show db --json").stdout)), None)


def run_guest(work):
    before = ended_run()
    subprocess.run([sys.executable, "-c", GUEST, URI, work], check=True)
    return rig.await_("the end of the run", lambda: (it := ended_run()) != before and it, 20)


URI = attached["nbd_socket_uri"]
run_guest("fill")
rig.tw("snapshot create db --name full")
saved = run_guest("discard")
rig.sh("dd if=/dev/zero of=a/ballast bs=1M count=120 conv=fsync")
if not rig.IS_CONTROL:
    rig.await_("the refusal", lambda: "is too full" in rig.tell("snapshot revert db --name full").said, 10)
done = rig.tell(f"disk attach db --host a --resume {saved}")
rig.verdict(done.returncode, f"no data has been changed, but the saved memory is refused: {done.said}", "the memory is accepted")
