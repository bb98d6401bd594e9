"""A standby is found to differ. The registry then goes back to an earlier time, and the owner's host dies and is waived. The standby has
stored the difference itself, so an operator who is to choose it or recover from it must be told. With `restarted` its agent restarts meanwhile.
With `control` a repair and another verification have ended the difference, which must not come back."""

import glob
import sys
from pathlib import Path

from rigs import sites
from rigs.hidden_damage import damage_unnoticed
from rigs.sites import OLD, Machine, until

ash, birch, cedar = Machine("ash", "agent"), Machine("birch", "agent"), Machine("cedar", "controller")
sites.start_all()
sites.create(ash)
sites.protect(birch)
backup = cedar.snapshot()
(image,) = glob.glob(f"{birch.dir}/agent/copies/*/image.raw")
assert until(lambda: Path(image).read_bytes()[0] == OLD)
damage_unnoticed(image, 0)
assert sites.run("disk verify db").returncode == 1
note = Path(image).with_name("differences")
assert until(note.exists)
if "control" in sys.argv:
    noted = note.read_bytes()
    sites.run("disk verify db --repair")
    assert until(lambda: sites.run("disk verify db").returncode == 0 and note.read_bytes() != noted)

ash.kill()
cedar.revert(backup)
if "restarted" in sys.argv:
    birch.kill()
    birch.start()
cedar.start()
sites.hosts_up(birch)
assert until(lambda: "disk_waiting" in sites.alerts(), 60)
is_told = until(lambda: "differs" in str(sites.tw("disk show db")["waiting"]), 5)
assert until(lambda: sites.run("host waive ash").returncode == 0 and "disk_waiting" not in sites.alerts())
is_known = until(lambda: "copy_differs" in sites.alerts(), 5 if "control" in sys.argv else 20)
print(f"told while the disk waited: {is_told}; alerts: {sites.alerts()}; {sites.run('disk recover db --as saved').stderr}")
if "control" in sys.argv:
    sites.verdict(is_told or is_known, "a difference that had ended has come back", "the difference has ended")
sites.verdict(not (is_told and is_known), "a standby that was known to differ passes for a sound one", "the difference is still known")
