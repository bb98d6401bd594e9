#!/usr/bin/python3 -B
"""ash's patch fails, so its rollout cordons it. The operator cancels that rollout and starts another, which patches ash and completes. ash stays cordoned.
Right: it is back in use, as it is after `rollout retry`. With `control` the first patch succeeds."""
from rigs.cluster import IS_CONTROL, agent, run, start, tw, verdict

agent('ash', size='100M'); agent('birch', size='100M'); start()
if run(f'rollout start --host ash --max-out 1 --no-reboot --exec {"true" if IS_CONTROL else "false"}').returncode: tw(f'rollout cancel {tw("rollout list")[0]["id"]}')
tw('rollout start --host ash --max-out 1 --no-reboot --exec true')
verdict(any(host['cordoned'] for host in tw('host list')), 'ash is patched, and is still cordoned', 'ash is in use')
