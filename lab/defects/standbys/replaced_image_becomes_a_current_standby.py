"""An older file is put in the place of a serving owner's image, as a restore by `rsync` does. `copy_error` says so, and advises a move, so the disk is moved to its sync standby.
The older file then becomes the new standby, with no comparison. It is called current and promotable, and the alert ends. A later failover serves it, and flushed writes are gone (P1, P7, P36, P45).

    control   the image is deleted, and not replaced"""
from rigs.damage_rig import *

hosts('ash birch')
make('db')
original = image('db', 'ash')
sh(f'cp -p {original} {H["ash"].dir}/older')
guest = H['ash'].connect('follow/db')
data = fill(guest, 8)
guest.shutdown()
time.sleep(2)
sh(f'rm {original}' if IS_CONTROL else f'mv {H["ash"].dir}/older {original}')
await_('the alert', lambda: 'copy_error' in alerts())
say(run('alerts').said)
assert do('move start db --to birch --wait').returncode == 0
await_('the new standby', lambda: in_sync('db'))
time.sleep(7)
assert read_disk(H['birch'], 'follow/db') == data
firing = alerts()
H['birch'].kill()
assert do('failover --host birch --wait').returncode == 0
wrong = wrong_blocks(read_disk(H['ash'], 'follow/db'), data)
verdict(wrong, f'after a failover, {len(wrong)} blocks lack their flushed writes. The alerts before it were {firing}', 'the guest reads its data')
