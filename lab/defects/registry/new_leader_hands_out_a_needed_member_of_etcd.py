#!/usr/bin/python3 -B
"""ash runs a member of etcd, on another of its addresses than its agent's. A second member is dead, so a rollout rightly keeps ash up. Then the controller restarts,
and hands ash out before it has found where the members run. Right: ash stays `draining`. With `control` the controller is not restarted."""
import time

from rigs.cluster import IS_CONTROL, agent, await_, run, sh, tw, verdict
from rigs.three_members import control, members


def was_ready(): return not sh('grep -q "ash is Ready" log', False).returncode
def is_decided(): return was_ready() or 'etcd needs its member' in run('rollout list --json').stdout
controller = control(); agent('ash')
await_('ash', lambda: 'ash' in run('host list').stdout); members[2].kill()
await_('etcd to need ash', lambda: '"safe_to_power_off":false' in run('host list --json').stdout)
tw('rollout start --no-reboot --all --max-out 1')
for _ in range(6):
    await_('the rollout to decide', is_decided)
    if was_ready(): break
    if IS_CONTROL: time.sleep(1)
    else: controller.terminate(); controller.wait(); controller = control()
verdict(was_ready(), 'ash was ready to be patched, although etcd has no majority without it', 'ash was kept up')
