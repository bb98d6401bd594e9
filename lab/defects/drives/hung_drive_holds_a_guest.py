"""The drive of a move's destination hangs just after the cutover has reached it, and its agent lives on. With `standby` it is the drive of the
disk's sync standby, and there is no move. With `crawling` the drive does six requests a second instead of hanging.
The guest must stall for less than a second. In `control` nothing hangs. It needs a build with crash points."""

import os
import sys
import time

from rigs import slow_drives as slow

os.mkdir(f"{slow.ROOT}/stalls")
slow.ENV["TIDEWATER_STALL_DIR"] = f"{slow.ROOT}/stalls"
drive = slow.agent_on_drive("birch")
slow.agent("ash", size="200M")
slow.mount("store", "-t tmpfs none")
slow.start()
slow.create("db", "ash", 4)
writer = slow.Writer("db", 100, 4)
if "standby" in sys.argv:
    slow.protect("db", "birch")
    began = time.monotonic()
else:
    slow.sh("echo 150 > stalls/destination-before-sync")
    began = time.monotonic()
    slow.spawn(f"{slow.BIN} move start db --to birch")
    while os.listdir(f"{slow.ROOT}/stalls"):
        assert time.monotonic() < began + 60
        time.sleep(0.005)
fault = "delay_micros" if "crawling" in sys.argv else "hung"
drive[fault] = 0 if slow.IS_CONTROL else 1000000 // 6 if "crawling" in sys.argv else 1
time.sleep(10 if "crawling" in sys.argv else 4)
stall = writer.since(began)[1]
drive[fault] = 0
slow.await_("the recovery", lambda: (it := slow.show("db"))["owner"] == "birch" or (it["standby"] or {}).get("can_promote"))
writer.check()
slow.verdict(stall >= 1, f"the guest stalled for {stall:.2f} s", f"the guest stalled for {stall:.2f} s")
