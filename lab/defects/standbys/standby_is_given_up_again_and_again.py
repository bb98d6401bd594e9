"""The drive of a sync standby hangs for 2 s in every 5. Within 30 s the standby must be out, and say why. With `slow` the drive does 3 requests
a second instead, behind a guest that seldom flushes. With `handoff` it does 6, and the verdict must outlast a move of the disk.
In `control` it hangs only once, and the standby must be in sync again at once."""

import sys
import time

from rigs import slow_drives as slow


def is_out() -> bool:
    return "slow" in (slow.show("db")["standby"]["error"] or "")


drive = slow.agent_on_drive("birch")
slow.agent("ash", size="500M")
slow.agent("cedar", size="500M")
slow.start()
slow.create("db", "ash", 16, 0)
slow.protect("db", "birch")
slow.tw("host cordon cedar")
writer = slow.Writer("db", 200, 32 if "slow" in sys.argv else 1)
time.sleep(2)
began, epoch = time.monotonic(), slow.show("db")["epoch"]
if {"slow", "handoff"} & set(sys.argv):
    drive["delay_micros"] = 1_000_000 // (3 if "slow" in sys.argv else 6)
    slow.until(is_out, 30)
else:
    for _ in range(1 if slow.IS_CONTROL else 6):
        drive["hung"] = 1
        time.sleep(2)
        drive["hung"] = 0
        if slow.until(is_out, 3):
            break
state = f"{slow.show('db')['epoch'] - epoch} new epochs in {time.monotonic() - began:.0f} s"
if slow.IS_CONTROL:
    slow.verdict(not slow.until(lambda: slow.show("db")["standby"]["can_promote"], 5), "one stall has kept the standby out", state)
if not is_out():
    slow.verdict(True, f"the standby has no error, after {state}")
if "handoff" in sys.argv:
    slow.tw("host cordon ash")
    slow.tw("host uncordon cedar")
    slow.tw("move start db --to cedar --wait")
    time.sleep(3)
    if slow.until(lambda: not is_out(), 5):
        slow.verdict(True, "the new owner does not know that the standby limps")
drive["delay_micros"] = 0
is_back = slow.until(lambda: slow.show("db")["standby"]["can_promote"], 30)
writer.check()
slow.verdict(not is_back, "the standby was not taken back", state)
