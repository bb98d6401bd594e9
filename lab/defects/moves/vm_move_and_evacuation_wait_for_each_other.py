"""A protected VM's disks are on two hosts, and its standbys' host is evacuated. The new standbys need a common point, so the evacuation says
to run `vm move`. The operator moves the VM to the host of the new standbys. That move waits until they have left, and they wait for the move.

    control   the VM is moved to the host of one of its disks"""
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar', 'dane')
for disk in 'ab': tw(f'disk create {disk} --size 8M --host ash --vm web'); put(disk, b'1' * 65536)
tw('vm protect web --to birch'); current('a'); current('b'); tw('move start a --to cedar --wait')
evacuation = background('evacuate', '--host', 'birch', '--wait'); procs.append(evacuation)
blocked = lambda: [it['reason'] for e in tw('evacuation list') for it in e['blocked']]
assert until(lambda: any('vm move' in it for it in blocked()), 20, 0.2), blocked()
move = background('vm', 'move', 'web', '--to', 'ash' if CONTROL else 'dane', '--give-up', '10s', '--wait'); procs.append(move)
until(lambda: move.poll() == 1 or None not in (move.poll(), evacuation.poll()), 60, 0.2)
state = f'`vm move` has the exit status {move.poll()}, and the evacuation {evacuation.poll()}: {set(blocked())}'
verdict(move.poll() is None or (move.poll() == 0 and evacuation.poll() is None), state, state)
