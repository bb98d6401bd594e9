#!/usr/bin/python3 -B
"""An evacuation of ash is prepared, which cordons nothing. A rollout with --return then patches ash, and waits for ever, saying that ash is "down, cordoned or full".
Right: the disk comes back, and the rollout completes. With `control` nothing is prepared."""
from rigs.cluster import IS_CONTROL, agent, create, run, show, start, tw, verdict

agent('ash', size='100M'); agent('birch', size='100M'); start(); create('db', 'ash', 4)
if not IS_CONTROL: tw('evacuate --host ash --prepare --wait')
rollout = run('rollout start --host ash --max-out 1 --return --no-reboot --exec true', 30)
verdict(rollout.returncode or show('db')['owner'] != 'ash', f'db has not come back: {tw("rollout list")[0]["hosts"][0]["blocked_by"]}', 'db is back')
