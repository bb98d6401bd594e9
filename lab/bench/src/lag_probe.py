"""Prints a standby's true lag, 20 times a second: lag_probe.py STANDBY_URI OWNER_URI OFFSET

It writes a counter to the disk, and reads it back from the standby's newest point. Whatever that
point lacks was acknowledged after the write that it has was issued, so the age of that write is
the lag, too high by one round at most.
"""

import sys
import time

import nbd


def connect(uri):
    handle = nbd.NBD()
    handle.set_uri_allow_local_file(True)
    handle.connect_uri(uri)
    return handle


owner, offset = connect(sys.argv[2]), int(sys.argv[3])
issued = [time.monotonic()]
while True:
    issued.append(time.monotonic())
    owner.pwrite((len(issued) - 1).to_bytes(4096, "little"), offset)
    time.sleep(0.05)
    standby = connect(sys.argv[1])
    asked = time.monotonic()
    seen = int.from_bytes(standby.pread(4096, offset), "little")
    standby.shutdown()
    print(asked - issued[seen], flush=True)
