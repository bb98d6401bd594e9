#!/usr/bin/python3 -B
"""A move off ash is held, so a rollout of ash cannot begin until an operator acts. For as long as that lasts, it says that it will end in seconds, and not that the move is held.
Right: the time left is unknown, and `blocked_by` names the command. With `control` the move is not held."""
from rigs.cluster import IS_CONTROL, agent, create, start, tw, until, verdict

agent('ash', size='100M'); agent('birch', size='100M'); start(); create('db', 'ash', 4)
tw(f'move start db --to birch {"" if IS_CONTROL else "--hold"}')
rollout = tw('rollout start --no-reboot --host ash --max-out 1')['id']
def shown(): it = tw(f'rollout show {rollout}'); return it['hosts'][0]['state'], it['seconds_left'], it['hosts'][0]['blocked_by']
def is_true(): state, left, why = shown(); return state == 'ready' or (left is None and 'move complete' in (why or ''))
verdict(not until(is_true, 15), f'the rollout shows {shown()}', f'the rollout shows {shown()}')
