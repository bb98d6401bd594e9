"""The earlier releases that stories begin on. Those that `scripts/defects --suite` plays use only the last two, so that it builds no other."""
import os
import subprocess


def previous_binary() -> str:
    """The last release's executable. It is built unless TIDEWATER_PREVIOUS_BINARY names it."""
    return os.environ.get("TIDEWATER_PREVIOUS_BINARY") or subprocess.check_output(["scripts/build-previous"], text=True).strip()


def binary_of(commit: str) -> str:
    """The executable of any release, which is built the first time."""
    return subprocess.check_output(["scripts/build-previous", commit], text=True).strip()


def version_9_binary() -> str:
    """The executable of the last release that imported files in place."""
    return binary_of("14f354d1")


def version_10_binary() -> str:
    return binary_of("805ffc35")


def version_11_binary() -> str:
    """The executable of the last release that serves a file in place. It is built unless TIDEWATER_VERSION_11_BINARY names it."""
    return os.environ.get("TIDEWATER_VERSION_11_BINARY") or binary_of("7fea7fea")
