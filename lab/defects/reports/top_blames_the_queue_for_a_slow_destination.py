#!/usr/bin/python3 -B
"""A host with six disks is evacuated to one whose drive takes 10 ms for each write.
Right: what `top` names first is that drive, and not the moves' wait for their turn, for ten looks in a row."""
from rigs.slow_drives import *

drive = agent_on_drive('birch'); agent('ash', '--uplink 100MB', '900M'); start()
for number in range(6): create(f'db{number}', 'ash', 96)
drive['delay_micros'] = 10000
tw('evacuate --host ash')
looks = []
def is_named():
    time.sleep(0.5); looks.append([(it['kind'], *it['at']) for it in tw('top')['limited_by']])
    return len(looks) >= 10 and all(look[:1] == [('destination_drive', 'birch')] for look in looks[-10:])
verdict(not until(is_named, 40), f'`top` names {looks[-10:]}', f'`top` names {looks[-1]}, after {len(looks)} looks')
