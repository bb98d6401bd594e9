"""An operator has started a move with `--hold`, and has not completed it. `evacuate --exec` of its source then runs its command for that move too, and
completes it (P20). With `fails`, the command fails and the operator's move is aborted. With `control`, the evacuation has only `--wait`."""
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar')
for disk in 'db', 'other': tw(f'disk create {disk} --size 4M --host ash'); put(disk, os.urandom(1 << 20))
id = tw('move start db --to birch --hold')['id']
def state(): return tw(f'move show {id}')['state']
assert until(lambda: state() == 'ready')
how = ['--wait'] if CONTROL else ['--exec', 'test $TIDEWATER_VM = other' if 'fails' in sys.argv else 'true']
procs.append(background('evacuate', '--host', 'ash', *how))
assert until(lambda: show('other')['owner'] != 'ash', 30)
verdict(until(lambda: state() != 'ready', 4) and until(lambda: state() in ('completed', 'aborted'), 10), f'the held move is {state()}, although its operator did nothing', 'the move is still held')
