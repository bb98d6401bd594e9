"""A serving owner's directory is deleted. `copy_error` says that the image lasts only as long as its agent, and to move the disk to another host now.
That move never sends a byte, and says only "No such file or directory" (Q17, P181). A standby, a backup and a clone fail in the same way.

    control   only the image is deleted"""
from rigs.core_rig import *

ash, birch = Host('ash'), Host('birch')
start()
tw('disk create db --size 8M --host ash')
data, path = fill(ash.connect('follow/db'), 8), Path(image('db', 'ash'))
sh(f'rm -r {path if IS_CONTROL else path.parent}')
await_('the alert', lambda: 'copy_error' in alerts())
say(run('alerts').said)
done = run('move start db --to birch --give-up 20s --wait', 45)
assert read_disk(birch, 'follow/db', 5) == data
verdict(not holders(data[:4096]), f'the advised move exits {done.returncode}, and no file has the data: {done.said[-200:]}', 'the move has rescued the disk')
