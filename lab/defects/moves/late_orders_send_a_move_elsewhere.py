#!/usr/bin/python3 -B
"""ash is evacuated. Its reports arrive, but its orders are 25 s late, as they can be from an overloaded controller. With `control` they are on time.
Right: the move keeps its destination, which has nothing to do with the delay."""

from rigs.cluster import *
from rigs.relay import Relay

relay = Relay('127.0.0.1', 7400)
agent('ash', f'--controller {relay.address}', size='100M')
for name in ('birch', 'cedar', 'elm'): agent(name, size='100M')
start(); create('db', 'ash', 2)
relay.holds = lambda number, is_towards_server, data: not IS_CONTROL and b'"records"' in data
order = json.loads(api('POST', '/v1/evacuations', {'hosts': ['ash']})[1])
destinations = {order['moves'][0]['to']}
def is_completed() -> bool:
    now = json.loads(api('GET', f'/v1/evacuations/{order["id"]}')[1])
    destinations.update(move['to'] for move in now['moves'])
    return now['state'] == 'completed'
if until(is_completed, 25) and not IS_CONTROL: cannot('the orders were not late')
relay.release(); await_('the evacuation', is_completed)
verdict(len(destinations) > 1, f'the move was sent to each of {sorted(destinations)}, before its source had tried any')
