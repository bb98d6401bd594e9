"""An evacuation of ash is paused while several of its moves are queued. The operator then moves one VM from ash with `vm move`.

That order comes first, and replaces the VM's queued move. But its own move never starts, with every link idle, and says "the evacuation is paused".
P143 says that a paused order holds up no other. The control cancels the evacuation instead of pausing it."""
import sys

from rigs.probe_rig import *

ash, birch, cedar = fleet()
for name in 'abcdef': make(name, ash, 8, flags=f'--vm {name}')
tw('rack set rash --uplink 8MB'); id = tw('evacuate --host ash --to birch')['id']; tw(f'evacuation {"cancel" if "control" in sys.argv else "pause"} {id}'); tw('rack set rash --uplink none')
assert until(lambda: all(m['state'] == 'queued' for m in tw('move list --active')))
left = [d['name'] for d in tw('disk list') if d['owner'] == 'ash']; assert len(left) > 1
answer = ask(f'vm move {left[0]} --to cedar --wait', 30); moves = [(m['to'], m['state'], m['waiting']) for m in tw(f'move list --disk {left[0]} --active')]
leave(1, f'DEFECT: `vm move` of 8 MiB has not begun after 30 s: {moves}') if answer.code is None else leave(0, f'ok: `vm move` exited {answer.code}')
