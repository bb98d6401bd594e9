"""A sync standby's files are backed up while the guest writes, the image first, and are put back. The disk is idle from then on, and a slow
link drags the comparison by hash out. The owner dies in the middle of it, while no controller is up. Then the operator uses the standby, with
`promote`, `recover` or `force`, and must not get the older image without a word. In `control` the comparison ends first."""

import os
import signal
import sys
import time

from rigs import buffers, drive, rig

BLOCKS = range(1024)
IS_CONTROL = "control" in sys.argv


def back_up(choice: str) -> None:
    drive.sh(f"mkdir -p {rig.ROOT}/backup && cd {rig.ROOT}/birch && tar --format posix -cS {choice} | tar -C ../backup -x")


def commit(value: int) -> None:
    for block in BLOCKS:
        assert drive.write(guest, value, block)
    assert drive.flush(guest)
    time.sleep(12)


rig.start()
controller = rig.procs[0]
buffers.create_disk()
rig.tw("standby add db --to birch --sync")
rig.current("db")
guest = rig.conn("ash", "follow/db")
commit(2)
back_up("copies/*/image.raw")
guest.pwrite(os.urandom(2 << 20), 8 << 20)
commit(3)
if not IS_CONTROL:
    rig.tw("rack set rash --uplink 100KB")
time.sleep(2)
rig.agents["ash"]["p"].send_signal(signal.SIGSTOP)
back_up("--exclude image.raw .")
rig.agents["birch"]["p"].kill()
rig.agents["birch"]["p"].wait()
buffers.put_back("birch")
rig.agent("birch")
assert rig.until(lambda: not rig.standby("db")["can_promote"])
time.sleep(2)
controller.kill()
controller.wait()
rig.agents["ash"]["p"].send_signal(signal.SIGCONT)
time.sleep(5)
buffers.kill_agent()
rig.spawn(controller.args, "ctl")
assert rig.until(lambda: rig.tw("disk show db")["waiting"])
rig.tw("host waive ash")
time.sleep(8)
waiting = rig.tw("disk show db")["waiting"]
disk = "db"
if "recover" in sys.argv:
    disk, said = "new", rig.tw("disk recover db --as new")["recovered_from"]
    is_warned = said["is_unfinished"]
elif "force" in sys.argv and waiting:
    rig.tw("disk force-start db --use birch")
    said = waiting["reason"]
    is_warned = "may be incomplete" in said
else:
    said = rig.tw("standby promote db", check=False)
    is_warned = rig.tw("disk show db")["owner"] == "ash"
print(str(said)[:500])
assert not (is_warned and IS_CONTROL)
lost = 0
if not is_warned:
    guest = rig.conn("birch", f"follow/{disk}")
    lost = sum(drive.read(guest, block) != 3 for block in BLOCKS)
drive.verdict(lost, f"{lost} flushed writes are lost, and nothing says so", "no loss was hidden")
