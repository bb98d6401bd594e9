"""Another program cuts an owner's image short, as `truncate` does. No alert fires, and the guest reads zeroes for flushed data (P1, P115).
The owner passes its examination, so the stale copy that has all the data expires by itself (P167).

    standby   the disk has a sync standby instead, and `standby remove` deletes that
    control   the image is deleted instead, which is noticed"""
from rigs.core_rig import *

ash, birch = Host('ash'), Host('birch')
start('--keep-stale 12s')
tw('disk create db --size 8M --host birch')
data = fill(birch.connect('follow/db'), 8)
tw('move start db --to ash --wait')
if 'standby' in sys.argv:
    tw('standby add db --to birch --sync')
    await_('the standby', lambda: in_sync('db'))
if IS_CONTROL:
    os.remove(image('db', 'ash'))
else:
    os.truncate(image('db', 'ash'), 0)
time.sleep(8)
if 'standby' in sys.argv:
    say('standby remove exits', run('standby remove db').returncode)
is_gone = until(lambda: not holders(data[:4096]), 20, 0.5)
found = read_disk(ash, 'follow/db', 5)
reads = 'nothing' if found is None else 'its data' if found == data else 'zeroes'
verdict(is_gone, f'the last copy with the data has been deleted, and the guest reads {reads}. Alerts: {alerts()}', f'a copy with the data is left. Alerts: {alerts()}')
