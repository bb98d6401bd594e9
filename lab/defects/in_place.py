"""Plays a story on a disk that the previous version has imported in place, if the story is given the argument `in-place`.

The story imports this before its rig, and calls `upgrade` after its imports. Until then its daemons run the previous version.
The upgrade is never finished, so the images stay in place. Without that argument this does nothing."""
import os
import subprocess
import sys
import time
from collections.abc import Callable
from itertools import pairwise
from typing import Any

if "in-place" in sys.argv:
    # Stories take their other arguments for names, and some rigs start the story again.
    sys.argv.remove("in-place")
    os.environ["STORY_IN_PLACE"] = "1"
IS_IN_PLACE = "STORY_IN_PLACE" in os.environ
UPGRADE_SECONDS = 60
Popen = subprocess.Popen
daemons: list["Process"] = []


class Process(Popen):
    """A process that runs the previous version if it is a daemon of Tidewater."""

    def __init__(self, command: Any, **options: Any) -> None:
        words = [] if isinstance(command, str) else [str(word) for word in command]
        program = next((word for word, role in pairwise(words) if role in ("agent", "controller") and os.path.isfile(word)), None)
        if program:
            # A story may change its environment once the daemon has started.
            self.restart = words, {**options, "env": dict(options.get("env") or os.environ)}
            command = [PREVIOUS if word == program else word for word in words]
            daemons.append(self)
        super().__init__(command, **options)


def upgrade(tw: Callable[[str], Any]) -> None:
    """Restarts each daemon with this version, and waits until every disk is served again. `tw` is the rig's."""
    if not IS_IN_PLACE:
        return
    subprocess.Popen = Popen
    epochs = {disk["name"]: disk["epoch"] for disk in tw("disk list")}
    for daemon in daemons:
        if daemon.poll() is None:
            daemon.terminate()
            daemon.wait(UPGRADE_SECONDS)
            # The rig keeps this object, and goes on using it for the new process.
            words, options = daemon.restart
            vars(daemon).clear()
            Popen.__init__(daemon, words, **options)

    def is_done() -> bool:
        status = tw("upgrade status")
        is_upgraded = all(host["version"] > status["cluster_version"] for host in status["hosts"])
        return is_upgraded and all(disk["serving"] and disk["epoch"] > epochs[disk["name"]] for disk in tw("disk list"))

    deadline = time.monotonic() + UPGRADE_SECONDS
    while not is_done():
        assert time.monotonic() < deadline, "the upgraded daemons do not serve"
        time.sleep(0.1)
    paths = [copy["path"] for disk in tw("disk list") for copy in disk["copies"]]
    assert any("/copies/" not in path for path in paths), f"no image is in place: {paths}"


if IS_IN_PLACE:
    PREVIOUS = os.environ.get("TIDEWATER_PREVIOUS_BINARY") or subprocess.check_output(["scripts/build-previous"], text=True).strip()
    subprocess.Popen = Process
