"""birch has the standby of a disk, and is cut off from the controller alone. The disk is grown, and its guest writes to the new space with FUA.
A program then copies the whole disk through `follow/db` on birch, which still reaches the owner. The copy may fail or wait,
but if it succeeds it must have that write."""
from rigs.hosts import *
ctl, ash, birch = Host('ctl', 'controller'), Host('ash'), Host('birch')
start_all(); create(ash, '16M'); protect(birch, ''); assert birch.read(export='follow/db') == OLD
birch.drop(ctl); time.sleep(7)
if run('disk resize db --size 32M').returncode: verdict(False, '', 'the disk was not grown')
assert ash.write(NEW, block=5000, export='follow/db'); time.sleep(3)
try: copying = sp.run(['nbdcopy', f'nbd://{birch.ip}:7600/follow/db', '-'], capture_output=True, timeout=20)
except sp.TimeoutExpired: verdict(False, '', 'the copy waits')
verdict(copying.returncode == 0 and copying.stdout[5000 * 4096:][:1] != bytes([NEW]),
        f'nbdcopy exited 0 with {len(copying.stdout) >> 20} MiB of a disk of 32 MiB, and without a flushed write', 'the copy is whole, or was refused')
