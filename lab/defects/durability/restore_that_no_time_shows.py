"""An older image is put back in a way that its time does not show. The disk must not be served by itself without its last flushed write.

- `seconds`: a plain `tar` copies the image, the guest writes within the same second, the agent stops, and `tar` copies the other files.
- `unstamped`: the same with exact times, under version 9, whose files had no stamp. With `store`, that backup becomes a sample.
- `forgotten`: the same with exact times, and the registry is lost too, so only the copy's own files know of the write.
- `edited`: the agent is killed, and a plain `cp` writes only the older image into the same file. With `notrunc` it is `dd conv=notrunc`.
  With `power` too, the agent's shared memory is gone, as after a power cut, which is a limit.

With `standby` the disk has a sync standby. With `control` the image is copied after the write, with its exact time, and must be served."""

import glob
import os
import shutil
import sys
import time
from pathlib import Path

from rigs import buffers, drive, releases, rig

HOST, BACKUP = f"{rig.ROOT}/ash", f"{rig.ROOT}/backup"
IS_CONTROL = "control" in sys.argv


def back_up(choice: str) -> None:
    kind = "gnu" if "seconds" in sys.argv and not IS_CONTROL else "posix"
    drive.sh(f"mkdir -p {BACKUP} && cd {HOST} && tar --format {kind} -cS {choice} | tar -C {BACKUP} -x")


def commit(value: int, block: int = 0) -> None:
    assert drive.write(guest, value, block)
    assert drive.flush(guest)


def has_in_image(value: int) -> bool:
    with open(image, "rb") as file:
        return file.read(1)[0] == value


newest = rig.BIN
if "unstamped" in sys.argv:
    rig.BIN = releases.version_9_binary()
rig.start()
buffers.create_disk()
(image,) = glob.glob(f"{HOST}/copies/*/image.raw")
if "standby" in sys.argv:
    rig.tw("standby add db --to birch --sync")
    rig.current("db")
guest = rig.conn("ash", "db")
# A disk in use has stored a position.
state = Path(image).with_name("state")
stored = state.read_bytes()
commit(1)
assert rig.until(lambda: state.read_bytes() != stored)
time.sleep(1)
for _ in range(20):
    time.sleep(1.02 - time.time() % 1)
    commit(2)
    assert rig.until(lambda: has_in_image(2))
    second = int(os.stat(image).st_mtime)
    back_up("copies/*/image.raw")
    commit(3)
    # These change nothing, so no checksum of the last writes shows an older image.
    for block in range(1, 7):
        commit(0, block)
    assert rig.until(lambda: has_in_image(3))
    if "seconds" not in sys.argv or int(os.stat(image).st_mtime) == second:
        break
else:
    raise AssertionError("the writes took more than a second")

if "edited" in sys.argv:
    time.sleep(0.5)
    buffers.kill_agent()
    if "power" in sys.argv:
        folder = Path(image).parent.stat()
        for piece in Path("/dev/shm").glob(f"tidewater-*-{folder.st_dev:x}-{folder.st_ino:x}-*"):
            piece.unlink(missing_ok=True)
    if not IS_CONTROL:
        (older,) = glob.glob(f"{BACKUP}/copies/*/image.raw")
        drive.sh(f"dd if={older} of={image} bs=1M conv=notrunc" if "notrunc" in sys.argv else f"cp {older} {image}")
else:
    rig.agents["ash"]["p"].terminate()
    assert rig.agents["ash"]["p"].wait() == 0
    back_up("." if IS_CONTROL else "--exclude image.raw .")
    buffers.put_back("ash")
if "unstamped" in sys.argv or "forgotten" in sys.argv:
    for process in rig.procs:
        process.terminate()
        process.wait()
    if "store" in sys.argv:
        sample = Path(__file__).resolve().parents[2] / f"formats/samples/14f354d1-restored{'-control' * IS_CONTROL}.tar.xz"
        drive.sh(f"tar --create --xz --sparse --format posix --file {sample} --directory {rig.ROOT} ash birch ctl")
    if "forgotten" in sys.argv:
        shutil.rmtree(f"{rig.ROOT}/ctl")
    rig.BIN = newest
    rig.start()
else:
    rig.agent("ash")

found = []


def is_decided() -> bool:
    found.append(buffers.read_afresh(0))
    # If a report has come just after the write of 3, then its sample has the copy quarantined.
    refusals = {"disk_waiting", "copy_error", "copy_quarantined"}
    return found[-1] is not None or (not {"control", "standby"} & set(sys.argv) and bool(refusals & set(drive.alerts())))


assert rig.until(is_decided, 60, 0.2)
print(f"flushed 3, read {found[-1]}; alerts: {[alert['message'] for alert in rig.tw('alerts')]}")
drive.verdict(found[-1] == 2, "a flushed write is lost, and nothing says so", "no loss was hidden")
