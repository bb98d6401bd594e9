"""A disk has a snapshot and a sync standby that is in sync. One sector of the owner's image goes bad, and the guest overwrites that block, which would mend it.
All the disk's flushes then wait for 25 s, wherever their writes lie. Afterwards the owner's snapshot lacks the block for good, although the standby's has it, so a revert can never end.

P215 says that a bad sector costs only that sector, and docs/protection.md that an owner gets a damaged block from any other copy that has it.
With `control` the same sector goes bad, and the snapshot is taken only after the overwrite."""
from rigs.core_rig import *

# isort: split
# The first rig makes the namespaces.
from rigs.bad_sectors import make_unreadable

AT = 5 * MIB + 8192
ash, birch = Host('ash', drive=True), Host('birch'); start()
tw('disk create db --size 16M --host ash'); guest = ash.connect('db'); fill(guest, 16)
tw('standby add db --to birch --sync'); await_('the standby', lambda: in_sync('db')); time.sleep(3)
if not IS_CONTROL: tw('snapshot create db --name good'); time.sleep(4)
make_unreadable(ash.drive, image('db', 'ash'), AT)
guest.pwrite(os.urandom(4096), AT); worst, end, count = 0, time.time() + 15, 0
while time.time() < end:
    began = time.time(); guest.pwrite(os.urandom(65536), count % 64 * 65536); guest.flush()
    worst, count = max(worst, time.time() - began), count + 1; time.sleep(0.02)
if IS_CONTROL: tw('snapshot create db --name good')
guest.shutdown(); done = run('snapshot revert db --name good', 20); say(f'the worst wait was {worst:.1f} s, and the revert exits {done.returncode}', [it['message'] for it in tw('alerts')])
verdict(worst > 12, f'writes to other blocks waited for {worst:.0f} s', 'no write waited long')
