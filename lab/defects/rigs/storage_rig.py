"""Puts a story into network and mount namespaces of its own, with a private /dev/shm, and then loads the project's rig and drives.

The rig's folder stays on a second tmpfs, so that /dev/shm holds only what the agents put there."""
import contextlib
import os
import subprocess as sp
import sys

if not os.environ.get('STORAGE_INSIDE'):
    os.execvpe('unshare', ['unshare', '-m', '-n', '--propagation', 'private', sys.executable, *sys.argv], dict(os.environ, STORAGE_INSIDE='1', DRIVE_INSIDE='1'))
sp.run('ip link set lo up && mount -t tmpfs -o size=2G none /dev/shm', shell=True, check=True)
import nbd  # noqa: F401

from rigs import drive, rig

drive.sh(f'mount --bind {rig.ROOT} /mnt && mount -t tmpfs -o size={os.environ.get("SHM", "64M")} none /dev/shm && mkdir {rig.ROOT} && mount --move /mnt {rig.ROOT}')

def kill(host):
    rig.agents[host]['p'].kill(); rig.agents[host]['p'].wait()

def fill_memory(left=0):
    with open('/dev/shm/filler', 'ab', buffering=0) as filler:
        with contextlib.suppress(OSError):
            while True: filler.write(bytes(1 << 16))
        filler.truncate(max(0, filler.tell() - left))

def free_memory():
    with contextlib.suppress(OSError): os.remove('/dev/shm/filler')

def forbid_io_uring():
    "From now on this process and its children get EPERM from io_uring_setup, as in a container with the default profile."
    import ctypes
    import struct
    program = ctypes.create_string_buffer(b''.join(struct.pack('HBBI', *line) for line in [(0x20, 0, 0, 0), (0x15, 0, 1, 425), (6, 0, 0, 0x50001), (6, 0, 0, 0x7fff0000)]))
    assert ctypes.CDLL(None).prctl(22, 2, struct.pack('HP', 4, ctypes.addressof(program)), 0, 0) == 0
