"""A disk has left a bad sector behind, and is on birch. It moves to cedar, and is then to move back, or with `standby` to get a standby on birch.
That never begins. The owner waits for the controller to save birch's stale copy, and the controller sees no reason to, since that copy lacks the block too.

    control   the guest has overwritten the lost block"""
from rigs.damage_rig import *

AT = 5 * MIB
hosts('ash birch cedar', drives='ash')
ash = H['ash']
tw('disk create db --size 8M --host ash')
guest = ash.connect('follow/db')
fill(guest, 8)
guest.shutdown()
time.sleep(3)
ash.drive['unreadable'] = ash.drive.place(image('db', 'ash'), AT)
tw('move start db --to birch --wait')
tw('move start db --to cedar --wait')
if IS_CONTROL:
    fill(H['cedar'].connect('follow/db'), 8)
time.sleep(3)
if 'standby' in sys.argv:
    tw('standby add db --to birch --sync')
    is_done = until(lambda: in_sync('db'), 40)
else:
    is_done = do('move start db --to birch --wait', 40).returncode == 0
verdict(not is_done, f'after 40 s birch has got nothing: {log("cedar").splitlines()[-1][-130:]}', 'birch has the disk')
