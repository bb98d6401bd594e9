"""A sync standby's drive slows to 6 requests a second, and its guest stops waiting for it. An operator then promotes it. That must not stall
the guest for over 3 s. With `advice`, a failure must not call for hosts that are up. In `control` the drive stays sound."""

import sys
import time

from rigs import slow_drives as slow

drive = slow.agent_on_drive("birch")
slow.agent("ash", size="500M")
slow.start()
slow.create("db", "ash", 16, 0)
slow.protect("db", "birch")
writer = slow.Writer("db", 20, 1)
time.sleep(2)
if not slow.IS_CONTROL:
    drive["delay_micros"] = 1_000_000 // 6
    slow.await_("the verdict", lambda: "slow" in (slow.show("db")["standby"]["error"] or ""))
began = time.monotonic()
promotion = slow.run("standby promote db")
stall = writer.since(began)[1]
print(f"exit {promotion.returncode} after {time.monotonic() - began:.1f} s, with a stall of {stall:.1f} s: {promotion.said[:400]}")
drive["delay_micros"] = 0
writer.check()
if "advice" in sys.argv:
    slow.verdict("Bring its hosts back" in promotion.said, "the operator is told to bring back hosts that are up")
slow.verdict(stall > 3, f"the guest has stalled for {stall:.1f} s")
