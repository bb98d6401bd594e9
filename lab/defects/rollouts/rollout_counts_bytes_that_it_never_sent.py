#!/usr/bin/python3 -B
"""A standby of 16 MiB leaves birch for its patch, and comes back to its stale copy, which needs no data. The rollout says that it has sent 32 MiB. Right: about 16.
With `control` the standby does not come back."""
from rigs.cluster import IS_CONTROL, MIB, agent, create, protect, start, tw, verdict

for name in 'ash', 'birch', 'cedar': agent(name, size='200M')
start(); create('db', 'ash', 16); protect('db', 'birch')
sent = tw(f'rollout start --host birch --max-out 1 --no-reboot --exec true {"" if IS_CONTROL else "--return"}')['bytes_sent'] / MIB
verdict(not 15 < sent < 20, f'it claims to have sent {sent:.1f} MiB', f'it has sent {sent:.1f} MiB')
