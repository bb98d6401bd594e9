"""A host's files are backed up one by one, and the guest flushes a write just after the image has been copied. The host loses its storage, and
the backup is put back. The disk must not be served by itself without that write. With `standby` it has a sync standby. With `image-last` the
other files are the older ones, and in `control` all are copied after the write. With `unsampled` the guest's last writes change nothing, as if
the backup had come to their part of the image only later. With `over` the backup is written into the host's own files.
With `chown` those merely get an owner, which must need no operator. With `stopped` the agent is stopped in good order before the other
files are copied, and with `listed` too the backup knows only the files that it found at its start. With `stopped-later` it is stopped after the
backup. With `timeless` the files are put back without their times."""

import sys
import time

from rigs import buffers, drive, rig


def back_up(is_image: bool) -> None:
    choice = "copies/*/image.raw" if is_image else "--exclude image.raw ."
    drive.sh(f"mkdir -p {rig.ROOT}/backup && cd {rig.ROOT}/ash && tar --format posix -cS {choice} | tar -C ../backup -x")


def commit(value: int, block: int = 0, seconds: int = 4) -> None:
    assert drive.write(guest, value, block)
    assert drive.flush(guest)
    time.sleep(seconds)


def stop_agent() -> None:
    rig.agents["ash"]["p"].terminate()
    assert rig.agents["ash"]["p"].wait() == 0


rig.start()
buffers.create_disk()
if "standby" in sys.argv:
    rig.tw("standby add db --to birch --sync")
    rig.current("db")
guest = rig.conn("birch", "follow/db")
commit(3 if "control" in sys.argv else 2)
back_up("image-last" not in sys.argv)
if "control" not in sys.argv:
    commit(3)
for block in range(1, 7) if "unsampled" in sys.argv else ():
    commit(0, block, 1)
if "stopped" in sys.argv:
    stop_agent()
back_up("image-last" in sys.argv)
if "listed" in sys.argv:
    drive.sh(f"rm {rig.ROOT}/backup/copies/*/closed")
if "stopped-later" in sys.argv:
    stop_agent()
buffers.kill_agent()
if "chown" in sys.argv:
    drive.sh(f"chown -R root {rig.ROOT}/ash")
else:
    buffers.put_back("ash")
rig.agent("ash")
if "control" in sys.argv and "stopped" not in sys.argv:
    assert rig.until(lambda: rig.tw("disk force-start db", check=False) and buffers.read_afresh(0) is not None, 30)
found = []
rig.until(lambda: found.append(buffers.read_afresh(0)) or found[-1] is not None, 20)
print(f"flushed 3, read {found[-1]}; alerts: {[alert['message'] for alert in rig.tw('alerts')]}")
assert found[-1] is not None or (drive.alerts() and not {"control", "standby", "chown"} & set(sys.argv))
drive.verdict(found[-1] == 2, "a flushed write is lost, and nothing says so", "no loss was hidden")
