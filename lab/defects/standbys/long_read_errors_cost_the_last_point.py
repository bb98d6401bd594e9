"""A disk's owner dies. Its standby's drive cannot read a block of the log for 35 s, and then works again. The standby must still have its
recovery point. With `back` the block stays bad and the owner returns, so the standby must start over by itself. With `removed` it stays bad
too, and an operator removes the standby, whose image must then be recoverable. With `restarted` the standby's agent restarts as the errors begin."""

import os
import signal
import sys
import time
from pathlib import Path

from rigs.bad_sectors import Drive, make_unreadable, spoil
from rigs.mirrors import (
    MIB,
    agent,
    agents,
    current,
    fill,
    kill,
    path_of,
    read_all,
    run,
    start,
    tw,
    until,
    verdict,
)

drive = Drive("birch")
start()
# The standbys of a protected VM keep their newest writes in the log for a while.
for name in "db", "root":
    tw(f"disk create {name} --size 4M --host ash --vm web")
fill("ash", "db", MIB)
tw("vm protect web --to birch")
current("root")
current("db")
time.sleep(2)
image = Path(path_of("db", "birch"))


def places() -> list[tuple[int, str]]:
    found = [(log.read_bytes().find(data[-65536:][:4096]), str(log)) for log in image.parent.glob("standby.[01]")]
    return [(at // 4096, log) for at, log in found if at >= 0]


# The owner dies while the standby has these writes only in its log.
for _ in range(20):
    os.kill(agents["ash"]["p"].pid, signal.SIGCONT)
    data = bytes(fill("ash", "db", MIB))
    assert until(places, 20, 0.005)
    os.kill(agents["ash"]["p"].pid, signal.SIGSTOP)
    time.sleep(0.3)
    if is_unfolded := image.read_bytes()[:MIB][-65536:] != data[-65536:]:
        break
kill("ash")
assert is_unfolded, "the log has been folded"
block, log = places()[0]
spoil(log, (block + 1) * 4096)
make_unreadable(drive, log, block * 4096)
if "restarted" in sys.argv:
    kill("birch")
    agent("birch")
end = time.time() + 35
while time.time() < end:
    run("disk recover db --as failed")
    time.sleep(1)
print([alert["message"] for alert in tw("alerts")], run("disk recover db --as failed")[2])

if "back" in sys.argv:
    agent("ash")
    is_whole = until(lambda: run("disk verify db")[0] == 0, 60, 1)
    verdict(not is_whole, "the standby does not start over beside its owner", "the standby has started over")
if "removed" in sys.argv:
    print(run("standby remove db")[::2])
    is_saved = until(lambda: run("disk recover db --as saved --from birch")[0] == 0, 60, 1)
    verdict(not is_saved, "nothing can be recovered from the standby's image", "the image was recovered")
drive["unreadable"] = 0
is_saved = until(lambda: run("disk recover db --as saved")[0] == 0, 20, 1)
verdict(
    not is_saved or read_all("birch", "saved")[:MIB] != data,
    "read errors that passed have cost the disk its last recovery point",
    "the standby has kept its recovery point",
)
