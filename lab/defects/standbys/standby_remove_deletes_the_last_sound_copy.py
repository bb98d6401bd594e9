"""The image of db's owner has been deleted, and `copy_error` says so. Its sync standby has the only image that is left. `standby remove` exits 0 and erases that image.
Once the owner's agent has restarted in good order, no host has a byte of the disk.
Right: the command is refused, or the standby is kept, as it is when the owner is down. With `control` no image is deleted."""
from rigs.design_rig import *

for name in ('ash', 'birch'): add_host(name)
start_controller(); fill('db', 'ash', 4); protect('db', 'birch')
if not IS_CONTROL: delete_image('db', 'ash')
say('standby remove db'); until(lambda: not images('birch'), 10)
restart('ash'); read('db'); say('disk show db'); say('alerts')
verdict(not images('ash') + images('birch'), 'the only sound copy of db was erased, and no host has an image of it', 'an image of db is left')
