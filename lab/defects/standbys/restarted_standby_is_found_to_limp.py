"""The host of a sync standby freezes and then restarts, while no controller answers. The standby's drive is sound, so it must not be found to limp.
In `control` the controller answers."""

import signal
import time

from rigs import slow_drives as slow


def was_logged(words: str) -> bool:
    with open(f"{slow.ROOT}/log") as log:
        return words in log.read()


slow.agent("ash", size="500M")
birch = slow.agent("birch", size="500M")
slow.mount("store", "-t tmpfs none")
slow.start()
controller = slow.started[-1]
slow.create("db", "ash", 4)
slow.protect("db", "birch")
writer = slow.Writer("db", 100, 1)
time.sleep(1)
if not slow.IS_CONTROL:
    controller.send_signal(signal.SIGSTOP)
birch.send_signal(signal.SIGSTOP)
slow.await_("the lapse", lambda: was_logged("does not answer"))
birch.kill()
birch.wait()
slow.agent(slow.hosts.pop())
time.sleep(9)
controller.send_signal(signal.SIGCONT)
began = time.monotonic()
time.sleep(2)
slow.await_("the standby", lambda: slow.show("db")["standby"]["can_promote"])
state = f"it was back after {time.monotonic() - began:.0f} s"
writer.check()
slow.verdict(was_logged("standby limps"), f"a sound standby was found to limp, and {state}", state)
