"""An operator has ordered a return with `--hold`, and has not completed its move. A plain evacuation of the host that the disk is still on then releases that hold (P20), although it
leaves that of `move start --hold` alone. With `exec`, the evacuation has `--exec`, whose command completes the move. With `control`, there is no evacuation."""
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar')
tw('disk create db --size 4M --host ash'); first = tw('evacuate --host ash --wait')['id']
host = show('db')['owner']; tw(f'disk create other --size 4M --host {host}')
returning = tw(f'evacuation return {first} --hold')['id']
def ready(): return [it['id'] for it in tw(f'evacuation show {returning}')['moves'] if it['state'] == 'ready']
assert until(ready, 30); id = ready()[0]
def state(): return tw(f'move show {id}')['state']
if not CONTROL:
    procs.append(background('evacuate', '--host', host, *(['--exec', 'true'] if 'exec' in sys.argv else ['--wait'])))
    assert until(lambda: show('other')['owner'] != host, 30)
verdict(until(lambda: state() == 'completed', 8), 'the held move is completed, although its operator did nothing', f'the move is {state()}')
