"""A drive has a sector that cannot be read, in a disk whose sync standby is sound. The operator empties that drive, as docs/known-issues.md advises for a failing one. The relocation fails, and the disk is
copied from the same drive to a third host, which can never end. After a minute the only alert says that the two hosts have had no contact, which is false. Nothing names the drive or the way out.
The evacuation must hand the disk to its standby, or an alert must say that the owner's drive cannot be read (P163, P181).

    control   the whole host is evacuated, which hands the disk to its standby at once"""
from rigs.core_rig import *

ash, birch, cedar = Host('ash', drive=True, size='300M', more=['ext4']), Host('birch'), Host('cedar')
start(); on_first_drive(ash, 'disk create db --size 16M --host ash'); fill(ash.connect('follow/db'), 16)
tw('standby add db --to birch --sync'); await_('the standby', lambda: in_sync('db')); time.sleep(3)
ash.drive['unreadable'] = ash.drive.place(image('db', 'ash'), 5 * MIB)
done = run('evacuate --host ash --wait' + f' --drive {ash.dir}' * (not IS_CONTROL), 80); said = ' '.join(it['message'] for it in tw('alerts'))
verdict(done.returncode == 124 and 'copy_error' not in alerts() and (not said or 'no contact' in said), f'the evacuation is stuck after 80 s, with copies {copies("db")}. The alerts say: {said}', f'it exits {done.returncode}. Alerts: {said}')
