"""What a power cut does to the files that an agent keeps in /dev/shm. If they stayed, the next agent could take the cut for a kill."""
import contextlib
import os
from pathlib import Path


def erase(pattern):
    for file in Path('/dev/shm').glob(f'tidewater-*-{pattern}-*'):
        with contextlib.suppress(FileNotFoundError): file.unlink()


def erase_memory_of_mount(directory):
    "Erases the files of all directories on the file system that is mounted at `directory`. This asks no drive."
    for line in Path('/proc/self/mountinfo').read_text().splitlines():
        _, _, device, _, place, *_ = line.split()
        if place == str(directory): erase(f'{os.geteuid()}-{os.makedev(*map(int, device.split(":"))):x}-*')


def erase_memory_below(directory):
    "Erases the files of the directories below `directory`, which may share its file system with other hosts."
    for path, _, _ in os.walk(directory):
        found = os.stat(path); erase(f'{found.st_dev:x}-{found.st_ino:x}')
