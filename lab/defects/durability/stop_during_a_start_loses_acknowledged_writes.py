"""An agent is killed just after it has acknowledged a write, which is then only in shared memory. It is started again, and its host is rebooted in good order
while it is still opening its copies. No power has failed, so the write must survive (P3). In `control` the reboot comes once the disk is served."""
import glob
import os
import sys

from rigs.storage_rig import drive, kill, rig

ash = drive.Drive('ash')
rig.start()
rig.tw('disk create db --size 16M --host ash')
rig.tw('standby add db --to birch')
guest = drive.connect('ash', 'follow/db')
assert drive.write(guest, 1, 0) and drive.flush(guest)
assert rig.until(lambda: rig.tw('disk show db')['standby']['state'] == 'current')
ash['delay_micros'] = 50000
assert drive.write(guest, 2, 100)
kill('ash')
rig.agent('ash')
assert rig.until(lambda: rig.log('ash').count(' started ') == 2, 60, 0.001)
if 'control' in sys.argv:
    ash['delay_micros'] = 0
    assert rig.until(lambda: drive.read(drive.connect('ash', 'follow/db'), 100) == 2)
rig.agents['ash']['p'].terminate()
ash['delay_micros'] = 0
rig.agents['ash']['p'].wait(60)
kill('birch')
ash.unmount()
for path in glob.glob('/dev/shm/tidewater-*'):
    os.remove(path)
ash.mount()
rig.agent('ash')
rig.agent('birch')
assert rig.until(lambda: drive.read(drive.connect('ash', 'follow/db'), 0) == 1)
found = drive.read(drive.connect('ash', 'follow/db'), 100)
drive.verdict(found != 2, f'an acknowledged write reads as {found} after an orderly reboot', 'the write has survived')
