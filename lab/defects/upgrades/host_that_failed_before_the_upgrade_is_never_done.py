"""ash fails its patch under version 10. The cluster is stopped and upgraded, and ash is sound. `rollout done`, which the alert advises, is refused for ever.
Right: ash is done and uncordoned. With `control` the new release runs from the start."""
from rigs.fleet_rig import *

# isort: split

from rigs import cluster

# isort: split
from rigs import fleet_rig

# isort: split
from rigs.releases import version_10_binary, version_11_binary

OLD = BIN if IS_CONTROL else version_10_binary()
cluster.BIN, fleet_rig.BIN = BIN if IS_CONTROL else version_11_binary(), OLD
add_host('ash'); add_host('birch'); start_controller()
rollout = tw('rollout start --host ash --max-out 1 --no-reboot')['id']; await_turn(rollout, 'ash', 'ready')
tw(f'rollout take {rollout} --host ash'); say(f'rollout done {rollout} --host ash --failed'); await_turn(rollout, 'ash', 'failed', 5)
for name in ('controller', 'ash', 'birch'): power_off(name, True); lines[name] = lines[name].replace(OLD, BIN)
for name in ('controller', 'ash', 'birch'): power_on(name)
cluster.BIN = fleet_rig.BIN = BIN; await_hosts(); time.sleep(3); say('alerts'); done = say(f'rollout done {rollout} --host ash')
verdict(done.returncode, done.said, 'ash is done')
