"""Plays a story on a disk that version 9 has imported in place, if the story is given the argument `in-place`.

The story imports this before its rig, and calls `upgrade` after its imports. Until then its daemons run version 9. Afterwards the agent of ash
runs the last release that can serve a file in place, and holds it there, while every other daemon runs the previous release.
At its next start it has this version, and so has the controller.
Without that argument this does nothing."""
import os
import subprocess
import sys
import time
from collections.abc import Callable
from itertools import pairwise
from typing import Any

from rigs import releases

if "in-place" in sys.argv:
    # Stories take their other arguments for names, and some rigs start the story again.
    sys.argv.remove("in-place")
    os.environ["STORY_IN_PLACE"] = "1"
IS_IN_PLACE = "STORY_IN_PLACE" in os.environ
UPGRADE_SECONDS, LAST_IN_PLACE_VERSION = 60, 11
Popen = subprocess.Popen
daemons: list["Process"] = []
is_held = False


class Process(Popen):
    """A process that runs an earlier release in place of this one."""

    def __init__(self, command: Any, **options: Any) -> None:
        words = [] if isinstance(command, str) else [str(word) for word in command]
        program = next((word for word in words if os.path.abspath(word) == CURRENT), None)
        if any(word == program and role in ("agent", "controller") for word, role in pairwise(words)):
            (options.get("env") or os.environ)["TIDEWATER_HOLD_AT"] = "own-image"
            # A story may change its environment once the daemon has started.
            self.restart = words, {**options, "env": dict(options.get("env") or os.environ)}
            daemons.append(self)
        if is_held and self in daemons and is_ash(self):
            upgrade_controllers()
        elif is_held and self in daemons:
            command = [PREVIOUS if word == program else word for word in words]
        elif program and not is_held:
            command = [VERSION_9 if word == program else word for word in words]
        elif isinstance(command, str) and not is_held:
            command = command.replace(CURRENT, VERSION_9)
        super().__init__(command, **options)


def is_ash(daemon: Process) -> bool:
    return ("--name", "ash") in pairwise(daemon.restart[0]) and "agent" in daemon.restart[0]


def restart(daemon: Process, binary: str) -> None:
    """The rig keeps this object, and goes on using it for the new process."""
    words, options = kept = daemon.restart
    vars(daemon).clear()
    daemon.restart = kept
    Popen.__init__(daemon, [binary if os.path.abspath(word) == CURRENT else word for word in words], **options)


def upgrade_controllers() -> None:
    """This version takes the registry over, because the last agent of version 11 has fallen silent."""
    subprocess.Popen = Popen
    for daemon in [it for it in daemons if "controller" in it.restart[0] and not is_ash(it) and it.poll() is None]:
        daemon.terminate()
        daemon.wait(UPGRADE_SECONDS)
        restart(daemon, CURRENT)
        deadline = time.monotonic() + UPGRADE_SECONDS
        while subprocess.run([CURRENT, "upgrade", "status"], env=daemon.restart[1]["env"], capture_output=True, check=False).returncode:
            assert time.monotonic() < deadline, "the new controller does not answer"
            time.sleep(0.1)


def upgrade(tw: Callable[[str], Any]) -> None:
    """Restarts each daemon, and waits until every disk is served again. `tw` is the rig's."""
    global is_held
    if not IS_IN_PLACE:
        return
    epochs = {disk["name"]: disk["epoch"] for disk in tw("disk list")}
    is_held = True
    running = [daemon for daemon in daemons if daemon.poll() is None]
    for daemon in running:
        daemon.terminate()
    for daemon in running:
        daemon.wait(UPGRADE_SECONDS)
    for daemon in running:
        restart(daemon, LAST_IN_PLACE if is_ash(daemon) else PREVIOUS)

    def is_done() -> bool:
        is_upgraded = all(host["version"] >= LAST_IN_PLACE_VERSION for host in tw("upgrade status")["hosts"])
        return is_upgraded and all(disk["serving"] and disk["epoch"] > epochs[disk["name"]] for disk in tw("disk list"))

    deadline = time.monotonic() + UPGRADE_SECONDS
    while not is_done():
        assert time.monotonic() < deadline, "the upgraded daemons do not serve"
        time.sleep(0.1)
    paths = [copy["path"] for disk in tw("disk list") for copy in disk["copies"]]
    assert any("/copies/" not in path for path in paths), f"no image is in place: {paths}"


def upgrade_ash(tw: Callable[[str], Any]) -> None:
    """Gives ash this version, if its agent still runs as `upgrade` left it."""
    for daemon in [it for it in daemons if is_ash(it) and it.poll() is None]:
        daemon.terminate()
        daemon.wait(UPGRADE_SECONDS)
        upgrade_controllers()
        restart(daemon, CURRENT)
        deadline = time.monotonic() + UPGRADE_SECONDS
        while any(host["version"] == LAST_IN_PLACE_VERSION for host in tw("upgrade status")["hosts"]):
            assert time.monotonic() < deadline, "ash does not come back"
            time.sleep(0.1)


if IS_IN_PLACE:
    CURRENT, VERSION_9 = os.path.abspath(os.environ.get("TIDEWATER_BINARY", "target/debug/tidewater")), releases.version_9_binary()
    LAST_IN_PLACE, PREVIOUS = releases.version_11_binary(), releases.previous_binary()
    subprocess.Popen = Process
