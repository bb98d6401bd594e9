#!/usr/bin/python3 -B
"""A standby's host is prepared for its evacuation, which copies that standby ahead to a third host. The VM is then moved to that host. The order is accepted, and waits
for as long as the preparation does, because "the host that it must go to has another copy of the disk".
Right: a preparation comes last, so its copy gives way. With `control` nothing is prepared."""
from rigs.cluster import *

for name in ('ash', 'birch', 'cedar', 'dogwood'): agent(name, size='500M')
start(); tw('disk create db --host ash --size 8M --vm web'); protect('db', 'birch')
if not IS_CONTROL: tw('evacuate --host birch --prepare --wait')
to = show('db')['standby'].get('moving_to') or ('cedar' if IS_CONTROL else cannot('nothing was prepared'))
move = run(f'vm move web --to {to} --wait', 30)
verdict(move.returncode, f'`vm move` exits {move.returncode}: {move.said[-200:]}', f"the disk is on {show('db')['owner']}")
