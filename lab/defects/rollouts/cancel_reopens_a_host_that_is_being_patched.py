#!/usr/bin/python3 -B
"""An orchestrator sees that ash is `ready`, and begins to patch it without `rollout take`. The rollout is cancelled, and ash takes a disk before its reboot.
Right: a host that was ready stays closed until it is reported or skipped, or another rollout has patched it. With `control` the orchestrator runs `rollout take`."""
from rigs.cluster import IS_CONTROL, agent, await_, run, start, tw, verdict

agent('ash', size='100M'); agent('birch', size='100M'); start()
rollout = tw('rollout start --no-reboot --host ash --max-out 1')['id']
await_('ash to be ready', lambda: tw(f'rollout show {rollout}')['hosts'][0]['state'] == 'ready')
if IS_CONTROL: tw(f'rollout take {rollout} --host ash')
tw(f'rollout cancel {rollout}')
is_open = run('disk create db --host ash --size 4M').returncode == 0
if not IS_CONTROL: tw('rollout start --all --max-out 1 --no-reboot --exec true'); tw('disk create later --host ash --size 4M')
verdict(is_open, 'ash has taken a disk during its patch', 'ash is still closed')
