"""A VM has disks on `ash` and `birch`. The evacuation of `ash` is prepared (or, with `hold`, held), and `birch` is evacuated. Then the first goes on.
The VM's disks should end on one host (P109), and every host has room. With `control`, both hosts are in one evacuation."""
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar', 'elm', 'fir'); hold = 'hold' in sys.argv
for host in 'ash', 'birch': tw(f'disk create x-{host} --size 4M --host {host} --vm x'); put(f'x-{host}', os.urandom(4 << 20))
def moves(): return [(m['disk'], m['to'], m['state']) for m in tw('move list --active')]
if CONTROL: tw('evacuate --host ash --host birch --wait')
else:
    id = tw('evacuate --host ash ' + ('--hold' if hold else '--prepare --wait'))['id']; time.sleep(2); print(moves())
    tw('evacuate --host birch --wait', timeout=40); time.sleep(3); print(moves())
    tw(f'evacuation show {id} --exec true' if hold else f'evacuation start {id} --wait', timeout=40)
owners = {d['name']: d['owner'] for d in tw('disk list')}
verdict(len(set(owners.values())) > 1, f'the disks have ended on two hosts: {owners}', 'they are together')
