"""A sync standby is given up because its drive limps. The drive is then repaired, while the guest writes faster than the link carries.
Right: its verdict ends within 30 s (P78, P180). In `control` the guest stays light."""
import os
import threading
import time

from rigs import slow_drives as slow

drive = slow.agent_on_drive("birch")
slow.agent("ash", "--uplink 40Mbit", size="500M")
slow.start()
slow.create("db", "ash", 16, 0)
slow.protect("db", "birch")
writer = slow.Writer("db", 200, 1)


def standby():
    time.sleep(0.4)
    return slow.show("db")["standby"]


def write_flat_out():
    guest = slow.connect("db")
    while not is_over.wait(0.01):
        guest.pwrite(os.urandom(16 << 20), 0)


drive["delay_micros"] = 1000000 // 6
slow.await_("the verdict", lambda: "slow" in (standby()["error"] or ""), 60)
is_over = threading.Event()
guest_thread = threading.Thread(target=is_over.wait if slow.IS_CONTROL else write_flat_out)
if not slow.IS_CONTROL:
    writer.check()
guest_thread.start()
drive["delay_micros"], began = 0, time.monotonic()
is_back = slow.until(lambda: not standby()["error"], 30)
is_over.set()
guest_thread.join()
slow.verdict(not is_back, "the standby still counts as limping after 30 s", f"the standby was sound {time.monotonic() - began:.0f} s after its repair")
