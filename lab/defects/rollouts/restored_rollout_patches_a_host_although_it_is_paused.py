"""cedar patches itself with `tidewater patcher`. The registry is backed up during its turn in one rollout. That completes, and so does a second. The backup is then restored, which pauses the first rollout.
cedar's patcher remembers only its latest turn, and the controller takes its request for a repeat, which ignores the pause. So cedar runs its script and its reboot at once, with no order, in the middle of the recovery.

Right: no host goes down in a paused rollout. With `control`, there is no second rollout."""
from rigs.oncall_rig import *

cluster('ash birch cedar')
with open(f'{ROOT}/patch', 'w') as script: script.write(f'#!/bin/sh\nmktemp {ROOT}/patched.XXXXXX; sleep 3\n')
os.chmod(f'{ROOT}/patch', 0o755)
def runs(): return len(glob.glob(f'{ROOT}/patched.*'))
spawn([BIN, 'patcher', '--name', 'cedar', '--script', f'{ROOT}/patch', '--reboot', '', '--state', f'{ROOT}/patcher'], 'patcher')
rollout = tw('rollout start --no-reboot --host cedar --max-out 1')['id']
assert until(runs); tw(f'registry backup {ROOT}/registry.json')
assert until(lambda: tw(f'rollout show {rollout}')['state'] == 'completed')
if not CONTROL: tw('rollout start --no-reboot --host cedar --max-out 1 --wait')
before = runs(); restore_registry(f'{ROOT}/registry.json')
has_run = until(lambda: runs() > before, 15); say(f'rollout show {rollout}')
verdict(has_run, 'cedar has run its patch in a paused rollout', 'the patch has not run again')
