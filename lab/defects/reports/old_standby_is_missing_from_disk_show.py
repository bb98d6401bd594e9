#!/usr/bin/python3 -B
"""A standby is evacuated from birch to cedar, and returned. Its whole image stays on cedar for a day, but `disk show`, whose copies are said to be
"the owner's copy and all others", does not name cedar. So the operator cannot tell what takes the space there.
Right: `disk show` names the copy, or the image is removed. With `control` the owner makes the round trip instead."""
from rigs.cluster import *

for name in 'ash', 'birch', 'cedar': agent(name, size='200M')
start(); create('db', 'ash', 32); protect('db', 'birch')
host, role = ('ash', 'owner') if IS_CONTROL else ('birch', 'standby')
if IS_CONTROL: tw('standby remove db'); tw('host cordon birch')
id = tw(f'evacuate --host {host} --wait')['id']; path = image('db', role)
if '/cedar/' not in path: cannot('the copy did not go to cedar')
tw(f'evacuation return {id} --wait'); time.sleep(5)
def is_listed(): return '"cedar"' in json.dumps(show('db')) and 'cedar' in run('disk show db').said
is_right = until(lambda: is_listed() or not os.path.exists(path), 15)
verdict(not is_right, 'cedar keeps an image of db with 32 MiB, which `disk show` does not list', 'the old copy is listed or gone')
