"""`vm protect --to` is moving a VM's standbys away from a host whose evacuation was once prepared. `evacuation cancel` of that preparation drops the new standbys,
so the command that had exited 0 never takes effect. With `again`, the preparation had been cancelled before, and the cancellation is only repeated. With `control`, it is not."""
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar')
for disk in 'root', 'data': tw(f'disk create {disk} --size 4M --host ash --vm web'); put(disk, os.urandom(4 << 20))
tw('vm protect web --to birch'); current('root'); current('data'); tw('rack set rash --uplink 2MB'); time.sleep(1.5)
id = tw('evacuate --host birch --prepare')['id']
if CONTROL or 'again' in sys.argv: tw(f'evacuation cancel {id}')
tw('vm protect web --to cedar')
if not CONTROL: tw(f'evacuation cancel {id}')
tw('rack set rash --uplink none')
verdict(not until(lambda: tw('vm show web')['protection']['host'] == standby('root')['host'] == 'cedar', 15), 'the standbys stay on birch, and nothing says so', 'the standbys are on cedar')
