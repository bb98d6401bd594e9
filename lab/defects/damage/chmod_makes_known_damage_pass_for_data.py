"""Two blocks of an image are damaged. One has been read, so its reads fail and `copy_error` fires. A job that enforces permissions then runs
`chmod -R` over the agent's directory, and the agent restarts. Neither block may be served, and the alert must stay.

With `killed` the agent is killed before the `chmod`. With `moved` its stopped files are copied with their times instead. With `logged` the log of the
checksums is damaged instead, which may hide the block that nobody has read. With `control` nothing happens to the files."""

import sys
import time
from pathlib import Path

from rigs import checksum_rig as rig

KNOWN, UNREAD = 700 * 4096, 900 * 4096
rig.hosts("ash", "ash")
ash = rig.H["ash"]
rig.tw("disk create db --size 8M --host ash")
data = rig.random.randbytes(8 * rig.MIB)
rig.put("db", data)
rig.rot("db", "ash", KNOWN)
image = rig.path("db", "ash")
rig.flip(ash, image, UNREAD)
assert rig.get("db", 4096, KNOWN) is None
rig.await_("the alert", lambda: "copy_error" in rig.alerts())

(ash.kill if "killed" in sys.argv else ash.stop)()
copies = f"{ash.dir}/copies"
if "moved" in sys.argv:
    rig.sh(f"cp -a {copies} {copies}.new && rm -r {copies} && mv {copies}.new {copies}")
elif "logged" in sys.argv:
    rig.flip(ash, str(Path(image).with_name("sums.log")), 0)
elif not rig.IS_CONTROL:
    rig.sh(f"chmod -R o-rwx {copies}")
ash.boot()
rig.await_("the disk", lambda: rig.show("db")["serving"])
time.sleep(8)

assert rig.get("db", 4096, 0) == data[:4096]
served = [at // 4096 for at in ([KNOWN] if "logged" in sys.argv else [KNOWN, UNREAD]) if rig.get("db", 4096, at) is not None]
rig.verdict(bool(served) or "copy_error" not in rig.alerts(), f"the damaged blocks {served} are read, and the alerts are {rig.alerts()}", "the reads fail")
