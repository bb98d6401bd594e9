#!/usr/bin/python3 -B
"""A VM has one disk on ash and one on birch. A rollout with --return leaves both on one host. Right: each ends where it began. With `control` they belong to no VM."""
from rigs.cluster import IS_CONTROL, agent, show, start, tw, verdict

for name in 'ash', 'birch', 'cedar': agent(name, size='100M')
start()
for host in 'ash', 'birch': tw(f'disk create of-{host} --host {host} --size 4M {"" if IS_CONTROL else "--vm web"}')
tw('rollout start --all --max-out 1 --return --no-reboot --exec true')
owners = [show(f'of-{host}')['owner'] for host in ('ash', 'birch')]
verdict(owners != ['ash', 'birch'], f'the disks have ended on {owners}', 'both are back')
