"""Makes this kernel look like an older one to a process and its children."""

import ctypes
import struct


def forbid_io_uring() -> None:
    "Makes `io_uring_setup`, which has one number on every architecture, fail with ENOSYS."
    steps = [(0x20, 0, 0, 0), (0x15, 0, 1, 425), (6, 0, 0, 0x50000 | 38), (6, 0, 0, 0x7FFF0000)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(program))) == 0
