"""An agent is killed while it has unflushed writes. Another agent, which shares its /dev/shm but cannot see its drive, starts before and after
the wall clock jumps by an hour. The guest must only pause. In `control` the clock does not jump. It needs libfaketime."""

import glob
import sys

from rigs import buffers, drive, rig

buffers.use_own_memory()
rig.start()
directory = buffers.create_disk()
guest = rig.conn("birch", "follow/db")
buffers.commit_until_logged(guest, directory, 2)
assert all(drive.write(guest, 3, block) for block in range(20, 0, -1))
buffers.kill_agent()
drive.sh(f"flock {buffers.write_buffers()[0]} true")  # The kernel releases the lock a moment after the kill.
drive.sh(f"mount -t tmpfs none {rig.ROOT}/ash")
rig.ENV.update(LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], NO_FAKE_STAT="1", FAKETIME_DONT_FAKE_MONOTONIC="1")
for name, offset in ("cedar", "+0"), ("elm", "+0" if "control" in sys.argv else "+3600"):
    rig.ENV["FAKETIME"] = offset
    rig.agent(name)
    assert rig.until(lambda name=name: any(host["name"] == name for host in rig.tw("host list")))
del rig.ENV["LD_PRELOAD"]
drive.sh(f"umount {rig.ROOT}/ash")
rig.agent("ash")
goes_on = drive.flush(guest, 30) and drive.read(guest, 1) == 3
drive.verdict(not goes_on, "a jump of the clock has cost a killed agent its write buffer", "the guest only paused")
