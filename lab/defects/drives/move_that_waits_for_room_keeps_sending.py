"""Another program fills a move's destination when 1 of its 40 MiB has arrived. Both hosts are up, and the network works.

The move should wait for room, and say so. Instead it sends the same data again every 0.6 s, says "no contact with birch for N s" about half of the time,
and counts what the destination has thrown away as done, so that `bytes_remaining` is far too low (P145, P181). In the control the destination has room."""
import os
import sys

from rigs.probe_rig import *

ash, birch = fleet('ash birch', size='200M'); make('a', ash, 40); id = tw('move start a --to birch --limit 1MB')['id']; time.sleep(1); seen = []
if 'control' not in sys.argv: birch.drives[0].fill(); tw(f'move limit {id} none')
for _ in range(60): time.sleep(0.5); seen.append((tw(f'move show {id}'), 40 - os.stat(image('a', birch)).st_blocks // 2048))
silent = sum('no contact' in (move['waiting'] or '') for move, _ in seen); left, lacking = min(((move['bytes_remaining'] // MIB, lacking) for move, lacking in seen[10:]), key=lambda pair: pair[0] - pair[1])
line = f'{silent} of 60 answers said "no contact". One had {left} MiB left while birch lacked {lacking}. ash has sent {sent(ash) // MIB} MiB'
leave(1, 'DEFECT: ' + line) if silent or left < lacking - 16 else leave(0, 'ok: ' + line)
