"""db has moved from ash to birch. birch is lost with its drive, and two seconds later `disk discard-copy db --host ash` exits 0 and erases all that was left of the disk.
A few seconds later it would have been refused for that very reason. With `damaged`, birch lives, but `copy_error` says that its image has been deleted.
Right: the command is refused, as a stale copy does not give way in either case. With `control` birch has been dead for eight seconds, and the command is refused."""
from rigs.design_rig import *

for name in ('ash', 'birch'): add_host(name)
start_controller(); fill('db', 'ash', 4); tw('move start db --to birch --wait'); time.sleep(2)
if 'damaged' in sys.argv and not IS_CONTROL: delete_image('db', 'birch')
else: power_off('birch'); sh('rm -r birch/data'); time.sleep(8 if IS_CONTROL else 2)
say('disk discard-copy db --host ash'); until(lambda: not images('ash'), 8)
verdict(not images('ash') + images('birch'), 'the last copy of db was erased, although its owner had been lost before the command began', 'the stale copy is still there')
