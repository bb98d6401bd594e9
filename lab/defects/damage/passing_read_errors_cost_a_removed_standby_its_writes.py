"""A disk's owner dies, and the operator removes its standby, whose copy is then kept, as the last. That copy's drive has damaged one block of the log, which can be repaired,
and fails the reads of another for 35 s while `disk recover` is tried. Once the drive works again, a recovery must give the flushed writes of the standby's last point (P8, P100).

With `control` the errors end after 5 s."""
import os
import signal
import sys
import time
from pathlib import Path

from rigs.bad_sectors import Drive, make_unreadable, spoil
from rigs.mirrors import (
    MIB,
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

drive = Drive('birch'); start()
# The standbys of a protected VM keep their newest writes in the log for a while.
for name in 'db', 'root': tw(f'disk create {name} --size 4M --host ash --vm web')
fill('ash', 'db', MIB); tw('vm protect web --to birch --sync'); current('root'); current('db'); time.sleep(2)
image = Path(path_of('db', 'birch'))
def places(): return [(at // 4096, str(log)) for log in image.parent.glob('standby.[01]') if (at := log.read_bytes().find(data[-65536:][:4096])) >= 0]
for _ in range(40):
    os.kill(agents['ash']['p'].pid, signal.SIGCONT); data = bytes(fill('ash', 'db', MIB)); assert until(places, 20, 0.005)
    os.kill(agents['ash']['p'].pid, signal.SIGSTOP); time.sleep(0.3)
    if is_unfolded := image.read_bytes()[:MIB][-65536:] != data[-65536:]: break
kill('ash'); assert is_unfolded, 'the log has been folded'
time.sleep(6); assert run('standby remove db')[0] == 0; time.sleep(3)
assert until(lambda: any(it['kind'] == 'copy_kept' for it in tw('alerts')), 20), 'the copy is not kept'
block, log = places()[0]; spoil(log, (block + 1) * 4096); make_unreadable(drive, log, block * 4096)
end = time.time() + (5 if 'control' in sys.argv else 35)
while time.time() < end and run('disk recover db --as early --from birch')[0] != 0: time.sleep(1)
drive['unreadable'] = 0
assert until(lambda: run('disk recover db --as saved --from birch')[0] == 0, 30, 1), 'nothing can be recovered'
verdict(read_all('birch', 'saved')[:MIB] != data, 'read errors that passed have cost the last copy its flushed writes', 'the recovered disk has every flushed write')
