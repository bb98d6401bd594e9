"""Plays the named test of lab/openstack/tests/scenarios.py on a cloud of its own, which takes 5 GiB of memory."""

import os
import subprocess
import sys
from pathlib import Path

rig = Path(os.environ["TIDEWATER_BINARY"]).with_name("tidewater-openstack")
if rig.exists():
    os.environ.setdefault("OPENSTACK_RIG_BINARY", str(rig))
played = subprocess.run(["scripts/test-openstack", sys.argv[1]], stderr=subprocess.PIPE, text=True, check=False)
print(played.stderr)
if "\nFAIL: " in played.stderr:
    sys.exit(f"DEFECT: {sys.argv[1]} has failed")
sys.exit(2 if played.returncode else 0)
