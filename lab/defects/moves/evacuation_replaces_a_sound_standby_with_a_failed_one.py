"""db is on ash, with a sync standby on birch. An evacuation of birch has prepared a replacement on cedar. Its image is deleted there, and `disk show` says so.
The evacuation still makes it the standby, retires the sound one and exits 0. A write is flushed, ash is lost, and cedar's agent restarts. No copy can then be promoted.
Right: the sound standby stays until a sound replacement has caught up. With `control` no image is deleted."""
from rigs.design_rig import *

for name in ('ash', 'birch', 'cedar'): add_host(name)
start_controller(); fill('db', 'ash', 4); protect('db', 'birch')
say('evacuate --host birch --prepare --wait')
if not IS_CONTROL: delete_image('db', 'cedar')
say('evacuate --host birch --wait', 40); say('disk show db')
if show('db')['standby']['host'] == 'birch': verdict(IS_CONTROL, 'a sound replacement did not take over', 'the sound standby stays')
say('host wait birch --safe'); await_('the standby', lambda: show('db')['standby']['can_promote'], 20)
write('db', b'new!' * 1024); power_off('ash'); restart('cedar'); time.sleep(7)
is_kept = say('standby promote db').returncode == 0 and read('db') == b'new!' * 1024
verdict(not is_kept, 'a replacement that was known to have failed took the place of a sound sync standby, and a flushed write died with the owner', 'the write is there')
