"""The earlier releases that stories begin on, and the step that takes a registry of version 9 through the last of them."""
import os
import subprocess


def previous_binary() -> str:
    """The last release's executable. It is built unless TIDEWATER_PREVIOUS_BINARY names it."""
    return os.environ.get("TIDEWATER_PREVIOUS_BINARY") or subprocess.check_output(["scripts/build-previous"], text=True).strip()


def version_9_binary() -> str:
    """The executable of the last release that imported files in place."""
    return subprocess.check_output(["scripts/build-previous", "14f354d1"], text=True).strip()


def raise_to_version_10(store: str) -> None:
    """Has the last release finish its upgrade on a store that no controller uses. The hosts miss that release, so their files stay as they are."""
    script = """ip link set lo up
        "$0" controller --listen 127.0.0.1:7400 --store "$1" 2>/dev/null &
        until "$0" upgrade finish --skip-down-hosts >/dev/null 2>&1; do sleep 0.2; done
        kill $!; wait"""
    environment = {"PATH": os.environ["PATH"], "TIDEWATER_INSECURE": "1", "TIDEWATER_CONTROLLER": "127.0.0.1:7400"}
    subprocess.run(["timeout", "60", "unshare", "--net", "sh", "-ec", script, previous_binary(), store], env=environment, check=True)
