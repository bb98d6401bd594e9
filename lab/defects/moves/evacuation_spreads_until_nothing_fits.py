#!/usr/bin/python3 -B
"""ash has twenty disks of 1 MiB and three of 22 MiB, and four other hosts have 23 MiB of room each. `evacuate` spreads the small disks, and is then refused for
lack of a gap. Right: it packs them. With `control` the others have 60 MiB."""
from rigs.cluster import IS_CONTROL, agent, run, start, tw, verdict

agent('ash', size='120M')
for name in 'birch', 'cedar', 'elm', 'oak': agent(name, size='60M' if IS_CONTROL else '24000K')
start()
for number, mib in enumerate([1] * 20 + [22] * 3): tw(f'disk create d{number} --host ash --size {mib}M --thick')
verdict(run('evacuate --host ash --wait', 90).returncode, 'ash cannot be emptied', 'ash is empty')
