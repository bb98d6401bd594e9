#!/usr/bin/python3 -B
"""The agents have no --uplink, and a host with one standby of 100 MiB is evacuated. That takes about a second, but the estimate at its start is of hours or days.
Right: there is no estimate until the speed is known, as the API's description says, or it is under ten minutes. With `control` the agents have an --uplink."""
from rigs.cluster import *

for name in 'ash', 'birch', 'cedar': agent(name, '--uplink 1Gbit' * IS_CONTROL, '200M')
start(); create('db', 'ash', 100); protect('db', 'birch'); time.sleep(2)
began, first = time.monotonic(), tw('evacuate --host birch'); estimates = [first['seconds_left'] or 0]
def has_ended(): it = tw(f'evacuation show {first["id"]}'); estimates.append(it['seconds_left'] or 0); return it['state'] == 'completed'
await_('the evacuation', has_ended)
state = f'an evacuation that took {time.monotonic() - began:.1f} s was estimated at up to {max(estimates):.0f} s'
verdict(max(estimates) > 600, state, state)
