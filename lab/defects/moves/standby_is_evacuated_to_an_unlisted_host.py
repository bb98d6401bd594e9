#!/usr/bin/python3 -B
"""A disk on ash has its standby on birch, and an evacuation of ash is being prepared. `evacuate --host birch --to elm` then sends that standby to another host than elm,
because the planner takes the list of destinations from the preparation. Right: the standby goes to elm. With `control` nothing is prepared."""
from rigs.cluster import IS_CONTROL, agent, create, protect, show, start, tw, verdict

for name in 'ash', 'birch', 'cedar', 'dogwood', 'elm': agent(name, size='100M')
start(); create('db', 'ash', 4); protect('db', 'birch'); tw('host cordon elm')
if not IS_CONTROL: tw('evacuate --host ash --prepare --wait')
tw('evacuate --host birch --to elm --wait')
host = show('db')['standby']['host']
verdict(host != 'elm', f'the standby has gone to {host}, which --to does not list', 'the standby is on elm')
