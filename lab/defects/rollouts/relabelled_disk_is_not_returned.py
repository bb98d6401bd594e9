#!/usr/bin/python3 -B
"""A rollout with --return has taken a disk off ash, and `disk set --vm` then gives it a VM. The rollout completes and leaves it away, because it knows homes by VM.
Right: the disk ends on ash. With `control` its label stays."""
from rigs.cluster import IS_CONTROL, agent, await_, create, show, start, tw, verdict

agent('ash', size='100M'); agent('birch', size='100M'); start(); create('db', 'ash', 4)
rollout = tw('rollout start --no-reboot --host ash --max-out 1 --return')['id']
await_('ash to be ready', lambda: tw(f'rollout show {rollout}')['hosts'][0]['state'] == 'ready')
if not IS_CONTROL: tw('disk set db --vm web')
tw(f'rollout work {rollout} --exec true')
verdict(show('db')['owner'] != 'ash', 'the rollout has completed, and db is not back on ash', 'db is back')
