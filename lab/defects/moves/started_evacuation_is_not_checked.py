#!/usr/bin/python3 -B
"""ash's evacuation is prepared, and ash then gets a disk that fits nowhere else. `evacuation start` cordons ash and begins what cannot end. Right: it is refused,
as `evacuate` is. With `control` the order is `evacuate`."""
from rigs.cluster import IS_CONTROL, agent, create, run, start, tw, verdict

agent('ash', size='150M'); agent('birch', size='50M'); start(); create('db', 'ash', 4)
evacuation = tw('evacuate --host ash --prepare')['id']
tw('disk create large --host ash --size 80M --thick')
is_started = run('evacuate --host ash' if IS_CONTROL else f'evacuation start {evacuation}').returncode == 0
tw('disk delete large'); tw(f'evacuation start {evacuation} --wait')
verdict(is_started, 'an evacuation that cannot end has begun', 'it is refused until it can')
