"""The registry is backed up while a rollout with --keep-standbys has cedar down. cedar is patched, the rollout completes, and its sync standby is promotable again. The registry is then restored.
The paused rollout has cedar `down` again, so it excuses that standby, although cedar is up and nothing is patching it. No alert says so. When the owner dies, the failover is refused.

Right: the disk can fail over, or an alert has said that it cannot. With `control`, the backup is from after the rollout."""
from rigs.oncall_rig import *

cluster('ash birch cedar')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB); tw('standby add db --to cedar --sync')
def is_protected(): return disk('db')['standby']['can_promote']
assert until(is_protected)
rollout = tw('rollout start --no-reboot --max-out 1 --host cedar --keep-standbys')['id']
assert until(lambda: run(f'rollout take {rollout} --host cedar').returncode == 0, 30, .2)
tw(f'registry backup {ROOT}/registry.json')
down('cedar', 'stop'); up('cedar'); time.sleep(2); tw(f'rollout done {rollout} --host cedar')
assert until(lambda: tw(f'rollout show {rollout}')['state'] == 'completed' and is_protected())
if CONTROL: tw(f'registry backup {ROOT}/registry.json')
restore_registry(f'{ROOT}/registry.json'); time.sleep(20); say('disk list'); say('alerts'); warned = alerts()
down('ash'); known_down('ash'); code = say('failover --host ash --wait').returncode
verdict(code and not warned, 'the sync standby was excused with no alert, and the failover is refused', 'the disk has failed over, or an alert had warned')
