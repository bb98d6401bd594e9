"""The drive of a disk's standby is cordoned, and is nine tenths empty. The owner's host dies. `disk recover`, the only way to the data, is refused for lack of room.
Right: the disk is recovered, as it is on a cordoned host. With `control` the whole host is cordoned instead."""
from rigs.fleet_rig import *

mount('nvme', '-t tmpfs -o size=400M none')
add_host('ash'); add_host('birch', options=f'--drive {ROOT}/nvme'); start_controller()
fill('db', 'ash', 8); tw('standby add db --to birch'); await_('the standby', lambda: show('db')['standby']['state'] == 'current')
if IS_CONTROL: tw('host cordon birch')
else:
    for drive in tw('host drives birch'): say(f'host cordon birch --drive {drive["path"]}')
time.sleep(2); power_off('ash'); await_('the death', lambda: not host('ash')['up']); say('host drives birch')
done = say('disk recover db --as new')
verdict(done.returncode, done.said, 'the disk is recovered')
