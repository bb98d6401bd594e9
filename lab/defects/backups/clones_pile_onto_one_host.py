#!/usr/bin/python3 -B
"""Fifty disks are made at once from a template with 8 MiB of data. Four hosts have room for about a hundred, and one of them is a little emptier.
Placement sends them all to that one, and many are refused for lack of space while the others stay nearly empty.
Right: none fails for lack of space. With `control` the operator names the hosts in turn."""
import re
from concurrent.futures import ThreadPoolExecutor

from rigs.cluster import *

for name in 'ash', 'birch', 'cedar', 'elm': agent(name, '--uplink 1Gbit', '250M')
start()
for name in hosts[:3]: create(f'old-{name}', name, 30)
create('template', 'ash', 1024, 8); time.sleep(3)
def clone(number): return run(f'disk create new{number} --from template --vm vm{number}' + f' --host {hosts[number % 4]}' * IS_CONTROL, 180)
failed = [it.said for it in ThreadPoolExecutor(50).map(clone, range(50)) if it.returncode]
refused = [said for said in failed if re.search('space|room|full', said)]
owners = [disk['owner'] for disk in tw('disk list') if disk['name'].startswith('new')]
if failed and not refused: cannot(failed[0])
state = f'{len(refused)} of 50 clones fail for lack of space, and the hosts got { {name: owners.count(name) for name in hosts} }'
print(*refused[:1], *[said for said in failed if said not in refused][:1], sep='\n'); verdict(refused, state, state)
