#!/usr/bin/python3 -B
"""birch and cedar run two of etcd's three members. `host wait cedar --safe` exits 0, and cedar's patch begins. The controller restarts and forgets that,
so `host wait birch --safe` exits 0 too. Right: it waits. With `control` the controller is not restarted."""
from rigs.cluster import IS_CONTROL, agent, await_, run, tw, verdict
from rigs.three_members import IPS, control

controller = control(); agent('birch', ip=IPS[1]); agent('cedar', ip=IPS[2])
await_('one of the two to be needed', lambda: all(f'"safe_to_power_off":{it}' in run('host list --json').stdout for it in ('true', 'false')))
tw('host wait cedar --safe')
if not IS_CONTROL: controller.terminate(); controller.wait(); control()
verdict(not run('host wait birch --safe', 20).returncode, 'two of three members may be powered off at once', 'birch waits for cedar')
