"""A thick disk has a standby, and its owner's drive is full. The guest trims half of the disk and flushes. The agent is then killed and restarted,
while whatever filled the drive goes on writing. The guest must still be able to write all of its disk (P168). In `control` the agent is not killed.
With `standby` it is the standby's host that is full and whose agent is killed, which has not shown the defect. With `xfs` the drive has XFS."""
from rigs.storage_rig import *

# isort: split
import time

host = 'birch' if 'standby' in sys.argv else 'ash'
full = drive.Drive(host, kind='xfs' if 'xfs' in sys.argv else 'ext4')
rig.start(names=('ash', 'birch', 'gate'))
rig.tw('disk create db --size 64M --host ash --thick'); rig.tw('standby add db --to birch' + ' --sync' * (host == 'birch')); rig.current('db')
guest = rig.conn('gate', 'follow/db')
def mib(): return os.stat(rig.image(host)).st_blocks // 2048
def write_all():
    refused = 0
    for at in range(64):
        try: guest.pwrite(b'x' * (1 << 20), at << 20)
        except nbd.Error as error: assert error.errno == 'ENOSPC', error; refused += 1
    guest.flush(); return refused
assert write_all() == 0; time.sleep(3)
if host == 'ash': full.fill()
guest.trim(32 << 20, 16 << 20); guest.flush(); time.sleep(0.2)
print('after the trim the image has', mib(), 'MiB')
if 'control' not in sys.argv: kill(host); rig.agent(host)
for _ in range(30): full.fill(); time.sleep(0.1)
assert drive.read(guest, 0, 30) is not None
time.sleep(5)
print('five seconds later it has', mib(), 'MiB; alerts:', drive.alerts())
left, refused = mib(), write_all()
drive.verdict(refused or left < 64, f'a thick image of 64 MiB is left with {left} MiB, and {refused} of 64 writes got ENOSPC', 'the disk has stayed thick')
