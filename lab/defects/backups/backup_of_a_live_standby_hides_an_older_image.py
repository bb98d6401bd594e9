"""The files of a sync standby's host are backed up one by one, and the guest flushes writes just after the image has been copied. That host
loses its storage, and the backup is put back. Once the standby is current again it is promoted, and must have those writes. With `over`
the backup is written into the host's own files, and in `control` all are copied after the writes."""

import sys
import time

from rigs import buffers, drive, rig

BLOCKS = range(1024)


def back_up(choice: str) -> None:
    drive.sh(f"mkdir -p {rig.ROOT}/backup && cd {rig.ROOT}/birch && tar --format posix -cS {choice} | tar -C ../backup -x")


def commit(value: int) -> None:
    for block in BLOCKS:
        assert drive.write(guest, value, block)
        assert drive.flush(guest)
    time.sleep(12)


rig.start()
buffers.create_disk()
rig.tw("standby add db --to birch --sync")
rig.current("db")
guest = rig.conn("ash", "follow/db")
commit(3 if "control" in sys.argv else 2)
back_up("copies/*/image.raw")
if "control" not in sys.argv:
    commit(3)
back_up("--exclude image.raw .")
rig.agents["birch"]["p"].kill()
rig.agents["birch"]["p"].wait()
assert rig.until(lambda: rig.standby("db")["state"] != "current")
buffers.put_back("birch")
rig.agent("birch")
assert rig.until(lambda: (it := rig.standby("db"))["state"] == "current" and it["can_promote"])
buffers.kill_agent()
rig.tw("standby promote db")
guest = rig.conn("birch", "follow/db")
lost = sum(drive.read(guest, block) != 3 for block in BLOCKS)
drive.verdict(lost, f"{lost} flushed writes are lost, and the promotion has succeeded", "the standby has every write")
