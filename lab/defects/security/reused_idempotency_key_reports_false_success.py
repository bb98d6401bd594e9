#!/usr/bin/python3 -B
"""A client of the API cordons ash, and then sends the same Idempotency-Key with a request to cordon birch. It gets status 200, but birch is not cordoned.
Right: the second request is refused with a status of 4xx, or is carried out. A true repeat still succeeds. With `control` the second request has a key of its own."""
from uuid import uuid4

from rigs.cluster import *

agent('ash', size='100M'); agent('birch', size='100M'); start()
def cordon(host, key): return api('POST', f'/v1/hosts/{host}/cordon', headers={'Idempotency-Key': str(key)})
key = uuid4()
if [cordon('ash', key)[0] for _ in range(2)] != [200, 200]: cannot('a request or its true repeat fails')
status, text = cordon('birch', uuid4() if IS_CONTROL else key)
if status >= 500: cannot(text)
is_cordoned = until(lambda: any(host['name'] == 'birch' and host['cordoned'] for host in tw('host list')), 3)
verdict(status < 400 and not is_cordoned, f'cordoning birch gets status {status} and {text[:14]}..., but birch is not cordoned', f'status {status}, and birch is cordoned: {is_cordoned}')
