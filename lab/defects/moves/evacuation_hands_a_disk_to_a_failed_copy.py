"""An evacuation of ash has been prepared on birch. The prepared copy's image is deleted there, and an alert says so. The evacuation still hands the sound disk to that copy,
exits 0, and ash is called safe. The guest's next flushed write is only in the deleted file, and is in no copy once birch's agent has restarted in good order.
With `held`, a held `move start` and `move complete` do the same.
Right: the disk goes to a sound copy, or the handoff is refused. With `control` no image is deleted."""
from rigs.design_rig import *

for name in ('ash', 'birch'): add_host(name)
start_controller(); fill('db', 'ash', 4)
say('move start db --to birch --hold' if 'held' in sys.argv else 'evacuate --host ash --prepare')
move = await_('the copy', lambda: next((it for it in tw('move list') if it['state'] == 'ready'), None))
if not IS_CONTROL: delete_image('db', 'birch')
say(f'move complete {move["id"]}' if 'held' in sys.argv else 'evacuate --host ash --wait', 40)
if not until(lambda: owner('db') == 'birch', 5): verdict(IS_CONTROL, 'a sound move did not complete', 'the disk stays with its sound copy')
if 'held' not in sys.argv: say('host wait ash --safe')
write('db', b'new!' * 1024); restart('birch')
is_kept = read('db') == b'new!' * 1024
say('disk show db'); say('alerts')
verdict(not is_kept, 'db was handed to a copy that was known to have failed, and a flushed write is in no copy after an orderly restart', 'the write is there')
