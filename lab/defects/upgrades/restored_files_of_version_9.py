"""Under version 9, whose files had no stamp, a backup copied the image before the guest's last flushed write, and the other files after the agent had
stopped. It is put back with exact times, and this release starts. The disk must not be served by itself without that write. With `control` the image was
copied last, and must be served.

The backups are samples, which `restore_that_no_time_shows.py unstamped store` makes with the real build, and once more with `control`."""

import sys
from pathlib import Path

from rigs import buffers, drive, rig

IS_CONTROL = "control" in sys.argv
SAMPLE = Path(__file__).resolve().parents[2] / f"formats/samples/14f354d1-restored{'-control' * IS_CONTROL}.tar.xz"

drive.sh(f"tar --extract --no-same-owner --file {SAMPLE} --directory {rig.ROOT}")
rig.start()
found = []


def is_decided() -> bool:
    found.append(buffers.read_afresh(0))
    return found[-1] is not None or (not IS_CONTROL and bool({"disk_waiting", "copy_error"} & set(drive.alerts())))


assert rig.until(is_decided, 60, 0.2)
print(f"flushed 3, read {found[-1]}; alerts: {[alert['message'] for alert in rig.tw('alerts')]}")
drive.verdict(found[-1] != (3 if IS_CONTROL else None), "a flushed write is lost, and nothing says so", "no loss was hidden")
