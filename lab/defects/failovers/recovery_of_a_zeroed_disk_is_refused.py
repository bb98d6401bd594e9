"""A guest has zeroed its thin disk without holes, and has then written 1 MiB. The owner's host dies. `disk recover` would take 1 MiB of the 134 MiB of room, and is refused.
Right: the disk is recovered. With `control` the zeroing may leave holes."""
from rigs.fleet_rig import *

add_host('ash', '400M'); add_host('birch', '400M'); start_controller()
tw('disk create db --host ash --size 220M'); tw('standby add db --to birch'); await_('the standby', lambda: show('db')['standby']['state'] == 'current')
guest = connect('db')
for at in range(22): guest.zero(10 * MIB, at * 10 * MIB, 0 if IS_CONTROL else nbd.CMD_FLAG_NO_HOLE); guest.flush(); time.sleep(0.7)  # A standby that falls behind gets holes.
guest.pwrite(os.urandom(MIB), 0); guest.flush(); time.sleep(8)
power_off('ash'); await_('the death', lambda: not host('ash')['up'])
say('host list'); done = say('disk recover db --as new')
verdict(done.returncode, done.said, 'the disk is recovered')
