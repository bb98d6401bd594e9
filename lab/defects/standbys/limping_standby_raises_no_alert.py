"""A sync standby's drive takes 0.1 s for each request, so it limps, but stays under 5 s behind. `standby_error` must fire (P180).
In `control` the drive then hangs, so that it also falls behind."""

import time

from rigs import slow_drives as slow

drive = slow.agent_on_drive("birch")
slow.agent("ash", size="200M")
slow.start()
slow.create("db", "ash", 4)
slow.protect("db", "birch")
writer = slow.Writer("db", 5, 1)
time.sleep(1)
drive["delay_micros"] = 100_000
slow.await_("the verdict", lambda: "slow" in (slow.show("db")["standby"]["error"] or ""))
drive["hung"] = slow.IS_CONTROL
has_fired = slow.until(lambda: any(it["kind"] == "standby_error" for it in slow.tw("alerts")), 15)
shown = f"the standby is {slow.show('db')['standby']}, and the alerts are {[it['kind'] for it in slow.tw('alerts')]}"
drive["hung"] = drive["delay_micros"] = 0
slow.verdict(not has_fired, shown, shown)
