"""A disk with an asynchronous standby has moved to ash, where its guest is idle. Ash's agent is killed, and `cp` writes an older image over
the owner's. The disk waits, and the operator forces that owner to start. The standby has a flushed write which the owner lacks, so it must be kept.
With `standby` the operator starts the standby instead, and the write must be served.
With `silent` the standby is down while the owner is forced. With `behind` it has been down since before the move, and is back by then.
With `lone` there is no standby, and the former owner's copy has that write."""
import shutil
import sys
import time

from rigs import drive, rig

rig.start(names=('ash', 'birch', 'cedar'))
rig.tw('disk create db --size 4M --host birch')
guest = rig.conn('birch', 'follow/db')
assert drive.write(guest, 1, 2) and drive.flush(guest)
shutil.copy(rig.image('birch'), f'{rig.ROOT}/older')
assert drive.write(guest, 2, 2) and drive.flush(guest)
if 'lone' not in sys.argv:
    rig.tw('standby add db --to cedar')
    rig.current('db')
if 'behind' in sys.argv:
    rig.agents['cedar']['p'].terminate()
    rig.agents['cedar']['p'].wait()
rig.tw('move start db --to ash --wait')
time.sleep(5)
if 'silent' in sys.argv:
    rig.agents['cedar']['p'].terminate()
    rig.agents['cedar']['p'].wait()
rig.agents['ash']['p'].kill()
rig.agents['ash']['p'].wait()
drive.sh(f'cp {rig.ROOT}/older {rig.image("ash")}')
rig.agent('ash')
if 'behind' in sys.argv:
    rig.agent('cedar')
time.sleep(3)
assert rig.until(lambda: rig.tw('disk show db')['waiting'], 30)
rig.tw(f'disk force-start db --use {"cedar" if "standby" in sys.argv else "ash"}')
if 'silent' in sys.argv:
    rig.agent('cedar')
time.sleep(5)
guest = drive.connect('ash', 'follow/db', 10)
found = guest and drive.read(guest, 2, 15)
kept = [it.get('host') for it in rig.tw('alerts') if it['kind'] == 'copy_kept']
is_kept = 'standby' not in sys.argv and ('birch' if 'lone' in sys.argv else 'cedar') in kept
drive.verdict(found != 2 and not is_kept, f'the write reads as {found}, and no copy is kept', f'the read has given {found}')
