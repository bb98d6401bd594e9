"""A client with two NBD connections commits large writes to a disk with a sync standby. It writes on one, flushes on the other, and
closes the first while that one's helper thread is held up for a tenth of a second. The flush must be answered. With `control`, the
first connection stays open."""

import ctypes
import os
import sys
import time

from rigs import loopback
from rigs.loopback import conn, standby, tw, until

SEIZE, INTERRUPT, DETACH, ANY_THREAD = 0x4206, 0x4207, 17, 0x40000000
ptrace = ctypes.CDLL(None).ptrace
DATA = b"\1" * (1280 << 10)


def is_flush_answered() -> bool:
    writer, flusher = conn("ash", "db"), conn("ash", "db")
    for _ in range(10):
        writer.pwrite(DATA, 0)
        writer.flush()
    helpers = [thread for thread in loopback.tids("ash", "helper-nbd") if ptrace(SEIZE, thread, 0, 0) == 0]
    for thread in helpers:
        ptrace(INTERRUPT, thread, 0, 0)
        os.waitpid(thread, ANY_THREAD)
    writer.pwrite(DATA, 0)
    time.sleep(0.02)
    flush = flusher.aio_flush()
    time.sleep(0.02)
    if sys.argv[1:] != ["control"]:
        writer.aio_disconnect(0)
        del writer
    time.sleep(0.05)
    for thread in helpers:
        ptrace(DETACH, thread, 0, 0)
    return loopback.finish(flusher, flush, 20)


loopback.start()
tw("disk create db --size 64M --host ash")
loopback.protect("db", "birch", "--sync")
assert until(lambda: standby("db")["can_promote"])
loopback.verdict(not all(is_flush_answered() for _ in range(5)), "a flush is never answered", "every flush was answered")
