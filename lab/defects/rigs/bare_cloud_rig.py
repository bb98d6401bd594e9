"""Plays a script's story on the control host of a cloud that `scripts/test-openstack` starts (5 GiB of memory).

A story is Python source. It sees the names of lab/openstack/tests/cloud.py, `CONTROL`, and `defect(text)`.
CLOUD_ENTER may name a command that runs its arguments on the control host of a cloud that is up already.
"""

import os
import subprocess
import sys

HEAD = """
import sys, time
sys.path.insert(0, "/shared/lab/tests")
import cloud
from cloud import *

# isort: split
from keystoneauth1.exceptions import HttpError
CONTROL = "control" in sys.argv
def defect(text):
    print("DEFECT:", text, flush=True)
def within(seconds, probe):
    end = time.monotonic() + seconds
    while not (result := probe()) and time.monotonic() < end:
        time.sleep(0.5)
    return result
cloud.prepare()
"""


def play(story):
    enter = [os.environ["CLOUD_ENTER"]] if "CLOUD_ENTER" in os.environ else ["scripts/test-openstack", "--run"]
    command = ["timeout", "450", *enter, "/opt/openstack/bin/python", "-uc", HEAD + story, *sys.argv[1:]]
    played = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    lines = played.stdout.splitlines()
    found = [it for it in lines if it.startswith("DEFECT:")]
    print(*[it for it in lines if it not in found], *found, sep="\n")
    sys.exit(1 if found else 2 if played.returncode else 0)
