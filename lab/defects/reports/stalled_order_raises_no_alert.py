"""An evacuation waits behind a move that an operator has held and forgotten, while its guest writes. No alert says so.
Right: `move_stuck` fires, its command ends the wait, and the alert ends."""
from rigs.fleet_rig import *

add_host('ash'); add_host('birch'); start_controller(); fill('db', 'ash', 4)
tw('move start db --to birch --hold'); order = tw('evacuate --host ash')['id']
guest = connect('db')
def alert():
    guest.pwrite(os.urandom(4096), 0); time.sleep(1)
    return next((it['message'] for it in tw('alerts') if it['kind'] == 'move_stuck' and order in it['message']), None)
if not (message := until(alert, 150)): verdict(True, 'the evacuation has stood still for 150 s, with no alert')
tw(message.split('`')[1].removeprefix('tidewater '))
await_('the end', lambda: tw(f'evacuation show {order}')['state'] == 'completed'); guest = connect('db')
verdict(not until(lambda: not alert(), 60), 'the alert outlasts its evacuation', message)
