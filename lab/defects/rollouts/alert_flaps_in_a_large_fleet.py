#!/usr/bin/python3 -B
"""A fleet has 263 hosts, or three with `control`. A disk on ash is attached to cedar, whose guest has gone. Its successor on birch is connected and idle.
Right: `handover_pending` fires without a break."""
from rigs.cluster import *

for name in ('ash', 'birch', 'cedar'): agent(name, size='100M')
start(); create('db', 'ash', 2)
for first in range(0, 0 if IS_CONTROL else 260, 10):
    spares = [spawn(f'{BIN} agent --name spare{it} --rack far --data {ROOT}/spares/{it} --reserve 1M --listen 127.0.0.1:{9000 + it} --nbd 127.0.0.1:{10000 + it}') for it in range(first, first + 10)]
    await_('ten more hosts', lambda first=first: len(tw('host list')) == first + 13)
    for spare in spares: spare.kill(); spare.wait()
    shutil.rmtree(f'{ROOT}/spares')
tw('disk attach db --host cedar'); successor = tw('disk attach db --host birch --successor')
guest = nbd.NBD(); guest.connect_uri(next(it for it in successor.values() if str(it).startswith('nbd')))
def is_firing(): return any(it['kind'] == 'handover_pending' for it in tw('alerts'))
await_('the alert', is_firing)
verdict(until(lambda: not is_firing(), 30), 'the alert has ended although the guest still waits')
