#!/usr/bin/python3 -B
"""Ash owns a plain disk of 110 MiB, and one of 100 MiB whose standby is on birch. Birch and cedar have room for one copy each, and three copies need a place.
The dry run of ash's evacuation exits 0 with nothing blocked (P108). The evacuation then fills cedar, and waits for ever for the new standby.
Right: the dry run exits 1, or the evacuation completes. With `control` cedar has room for two copies, and both must succeed."""
from rigs.cluster import *

for name, size in ('ash', '600M'), ('birch', '180M'), ('cedar', '400M' if IS_CONTROL else '180M'): agent(name, '--uplink 1Gbit', size)
start(); create('plain', 'ash', 110); create('db', 'ash', 100); protect('db', 'birch'); time.sleep(4)
plan = run('evacuate --host ash --dry-run')
if plan.returncode == 1: verdict(IS_CONTROL, f'an evacuation that fits is refused: {plan.said}', f'the dry run refuses: {plan.said}')
if plan.returncode: cannot(plan.said)
id = tw('evacuate --host ash')['id']
has_ended = until(lambda: tw(f'evacuation show {id}')['state'] == 'completed', 30)
blocked = [it['reason'][:110] for it in tw(f'evacuation show {id}')['blocked']]
verdict(not has_ended, f'the dry run exits 0, but the evacuation has not completed in 30 s: {blocked}', 'the dry run exits 0, and the evacuation completes')
