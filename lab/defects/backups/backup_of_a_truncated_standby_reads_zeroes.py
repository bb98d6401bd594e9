"""Another program cuts a standby's image short. It stays `current`, and no alert fires.
A backup is served there, reads zeroes for flushed data, and `backup end` exits 0 (P41, P70, P115).

    control   the image is left alone"""
from rigs.damage_rig import *

hosts('ash birch')
data = make('db')
time.sleep(2)
if not IS_CONTROL:
    os.truncate(image('db', 'birch'), 0)
time.sleep(8)
backup, wrong = nbd.NBD(), []
try:
    backup.connect_uri(tw('backup begin db --name b')['disks'][0]['uri'])
    wrong = wrong_blocks(read_all(backup), data)
except nbd.Error as error:
    say('the backup fails:', error)
del backup
is_accepted = do('backup end db --name b').returncode == 0
verdict(wrong and is_accepted, f'a backup that has ended well lacks {len(wrong)} flushed blocks. Alerts: {alerts()}', 'no wrong backup was accepted')
