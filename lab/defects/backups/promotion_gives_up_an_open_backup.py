"""An open backup is given up when its disk is handed to a standby (disk-backups.md: the export outlasts promotions, and none of the listed reasons applies).

The standby serves a backup. It is promoted, and the disk is then handed back. With `owner` the owner serves the backup, because the standby came later, and one promotion is enough.
With `control` the standby serves it, and is promoted once."""
from rigs.core_rig import *

ash, birch = Host('ash'), Host('birch')
start(); by_owner = 'owner' in sys.argv
def is_current(): return show('db')['standby']['state'] == 'current'
tw('disk create db --size 16M --host ash'); guest = ash.connect('follow/db'); data = fill(guest, 16)
if not by_owner: tw('standby add db --sync'); await_('the standby', is_current)
export = tw('backup begin db --name monday')['disks'][0]; assert export['host'] == ('ash' if by_owner else 'birch')
if by_owner: tw('standby add db --sync')
for _ in range(0 if by_owner and IS_CONTROL else 1 if by_owner or IS_CONTROL else 2): fill(guest, 1); await_('the standby', is_current); tw('standby promote db')
time.sleep(3); listed = tw('backup list db')[0]; found = listed['uri'] and read_disk(ash if ash.ip in listed['uri'] else birch, listed['uri'].split('/', 3)[3], 5); ended = run('backup end db --name monday')
verdict(found != data or ended.returncode, f'the backup is {listed["state"]}, and `backup end` exits {ended.returncode}: {ended.said}', 'the backup has outlasted the promotions')
