#!/usr/bin/python3 -B
"""Six hosts have 15 MiB of room each. Each has a disk of 20 MiB and four of 5 MiB, so none can be emptied until a small disk has left another. The rollout never
begins. Right: it makes that room, and completes. With `control` one host has no large disk."""
from rigs.cluster import IS_CONTROL, agent, run, start, tw, verdict

names = [f'h{number}' for number in range(6)]
for name in names: agent(name, size='58M')
start()
for name in names:
    for number, mib in enumerate([5, 5, 5, 5] + ([] if IS_CONTROL and name == 'h0' else [20])): tw(f'disk create {name}-{number} --host {name} --size {mib}M --thick')
verdict(run('rollout start --all --max-out 2 --no-reboot --exec true', 90).returncode, 'the rollout is stuck', 'it completes')
