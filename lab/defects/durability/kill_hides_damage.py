"""A bit flips in a block of a lone disk that was written long ago. The guest writes another block of that region, and the agent is killed.
The damage must not be served. With `control` the agent is not killed. With `power` the host loses power, which is a limit."""

import sys
import time

from rigs import checksum_rig as rig

AT, data = rig.MIB, rig.random.randbytes(8 * rig.MIB)
rig.hosts("ash", "ash")
ash = rig.H["ash"]
rig.tw("disk create db --size 8M --host ash")
rig.put("db", data)
for block in range(8):
    rig.put("db", data[block * 4096 :][:4096], block * 4096)
time.sleep(36)
rig.rot("db", "ash", AT + 100)
rig.put("db", data[:4096], 0)
if not rig.IS_CONTROL:
    (ash.power_off if "power" in sys.argv else ash.kill)()
    if "power" in sys.argv:
        rig.sh("rm -f /dev/shm/tidewater-written-*")  # The rig has a /dev/shm of its own.
    ash.boot()
    time.sleep(4)
found = rig.get("db", 4096, AT)
assert rig.get("db", 4096, 0) == data[:4096]
rig.verdict(found not in (None, data[AT : AT + 4096]), f"the damage is served, and the alerts are {rig.alerts()}", "no damage was read")
