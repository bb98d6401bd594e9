#!/usr/bin/python3 -B
"""A client of the API puts `dry_run=true` in the query of POST /v1/evacuations, although it belongs in the body. An unknown field of the body is refused,
but an unknown parameter of the query is ignored, so the host is cordoned and emptied.
Right: the request is refused, or is a dry run, and nothing changes. With `control` the flag is in the body."""
from rigs.cluster import *

agent('ash', size='100M'); agent('birch', size='100M'); start(); create('db', 'ash', 1)
status, text = api('POST', '/v1/evacuations', {'hosts': ['ash'], 'dry_run': True})
if status != 200: cannot(text)
if not IS_CONTROL: status, text = api('POST', '/v1/evacuations?dry_run=true', {'hosts': ['ash']})
has_moved = until(lambda: show('db')['owner'] != 'ash', 5)
verdict(has_moved or tw('evacuation list'), f'?dry_run=true gets status {status} and starts a real evacuation. The disk has moved: {has_moved}', f'status {status}, and nothing has changed')
