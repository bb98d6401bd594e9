#!/usr/bin/python3 -B
"""Eight hosts have 15 MiB of room each. Each has two disks of 20 MiB and four of 5 MiB, so none can be emptied until small disks have left others. With
`--max-out 3`, more than three hosts are then out. Right: they are three at most, and the rollout completes. With `control` one host has no large disk."""
from rigs.cluster import IS_CONTROL, agent, run, start, tw, verdict

names = [f'h{number}' for number in range(8)]
for name in names: agent(name, size='79M')
start()
for name in names:
    for number, mib in enumerate([5, 5, 5, 5] + ([] if IS_CONTROL and name == 'h0' else [20, 20])): tw(f'disk create {name}-{number} --host {name} --size {mib}M --thick')
if run('rollout start --all --max-out 3 --no-reboot --exec true', 90).returncode: verdict(True, 'the rollout is stuck')
moves, hosts = tw('move list'), tw(f'rollout show {tw("rollout list")[0]["id"]}')['hosts']
spans = [(min([host['times']['out_at']] + [it['started_at'] for it in moves if it['from'] == host['name']]), host['times']['ended_at']) for host in hosts]
most = max(sum(began <= moment < ended for began, ended in spans) for moment, _ in spans)
verdict(most > 3, f'{most} hosts were out at once', 'it completes with three hosts out at most')
