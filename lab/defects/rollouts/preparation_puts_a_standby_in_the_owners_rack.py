#!/usr/bin/python3 -B
"""The evacuation of ash is only prepared, and its disk is copied ahead to cedar. `standby add` then avoids only cedar's rack, and picks birch, in the owner's rack,
although elm in a third rack has room. The loss of one rack would take both copies, and cancelling the preparation leaves them so.
Right: the standby goes to another rack than the owner's, as the help of `standby add` says. With `control` nothing is prepared."""
from rigs.cluster import *

for name, rack in ('ash', 'north'), ('birch', 'north'), ('cedar', 'south'), ('elm', 'west'): agent(name, '--uplink 1Gbit', '300M', rack)
start(); create('db', 'ash', 8); create('other', 'elm', 100)
if not IS_CONTROL:
    for name in 'birch', 'elm': tw(f'host cordon {name}')
    id = tw('evacuate --host ash --prepare --wait')['id']
    for name in 'birch', 'elm': tw(f'host uncordon {name}')
time.sleep(2); tw('standby add db'); host = show('db')['standby']['host']
if show('db')['owner'] != 'ash': cannot('the disk has moved')
if host == 'birch' and not IS_CONTROL:
    tw(f'evacuation cancel {id}'); time.sleep(10)
    print('10 s after a cancel the standby is on', show('db')['standby']['host'], 'and the alerts are', [it['kind'] for it in json.loads(run('alerts --json').stdout)])
verdict(host == 'birch', "the standby goes to birch, in its owner's rack, although a third rack has room", f'the standby goes to {host}')
