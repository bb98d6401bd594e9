"""A disk has moved to ash, where its guest is idle. Ash's agent is killed, and `cp` writes an older image over the owner's.
The flushed write that this lacks must not read as its older version (P212). With `new` the disk has not moved, and is under a second old."""
import shutil
import sys
import time

from rigs import drive, rig

IS_NEW = 'new' in sys.argv
rig.start()
rig.tw(f'disk create db --size 4M --host {"ash" if IS_NEW else "birch"}')
guest = rig.conn('birch', 'follow/db')
assert drive.write(guest, 1, 2) and drive.flush(guest)
shutil.copy(rig.image('ash' if IS_NEW else 'birch'), f'{rig.ROOT}/older')
assert drive.write(guest, 2, 2) and drive.flush(guest)
if not IS_NEW:
    rig.tw('move start db --to ash --wait')
    time.sleep(5)
rig.agents['ash']['p'].kill()
rig.agents['ash']['p'].wait()
drive.sh(f'cp {rig.ROOT}/older {rig.image("ash")}')
rig.agent('ash')
time.sleep(3)
guest = drive.connect('ash', 'follow/db', 5)
found = guest and drive.read(guest, 2, 15)
drive.verdict(found == 1, f'a flushed write reads as its older version, and the alerts are {drive.alerts()}', f'the read has given {found}')
