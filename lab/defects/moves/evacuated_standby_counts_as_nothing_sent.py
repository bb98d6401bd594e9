#!/usr/bin/python3 -B
"""An evacuation copies a standby of 50 MiB to another host. It counts those bytes as left while it runs, but ends with "Sent 0 B".
Right: `evacuation show` gives about 50 MiB as sent, in that figure or in another. With `control` the host has the disk itself, and there is no standby."""
import re

from rigs.cluster import *

for name in 'ash', 'birch', 'cedar': agent(name, '--uplink 200Mbit', '200M')
start(); create('db', 'birch' if IS_CONTROL else 'ash', 50)
if not IS_CONTROL: protect('db', 'birch')
id = tw('evacuate --host birch --wait')['id']
def sent(): return sum(value for field, value in tw(f'evacuation show {id}').items() if re.search('sent|copied|seeded', field) and isinstance(value, int))
is_counted = until(lambda: sent() >= 25 * MIB, 5)
state = f'an evacuation that has copied 50 MiB says that it has sent {sent()} bytes'
verdict(not is_counted, state, state)
