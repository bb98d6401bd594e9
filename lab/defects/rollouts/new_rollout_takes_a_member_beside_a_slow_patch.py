"""ash, birch and cedar run etcd. The canary's command outlasts --host-timeout, so its host fails and the rollout halts. That command is never interrupted, and will still reboot its host.
The operator cancels the rollout, as the runbook offers, and starts one for the other two hosts. A second member is handed out at once. Both reboot, and the registry has no majority.

Right: a member whose command may still run counts as gone until it is done or skipped. With `control` the rollout is resumed instead, and it does."""
from rigs.fleet_etcd_rig import *

# Each command says that it has begun, and runs until the story ends.
with open(f'{ROOT}/patch', 'w') as script: script.write(f'touch {ROOT}/patching-$TIDEWATER_HOST; while [ -e {ROOT}/patch ]; do sleep 0.1; done\n')
def patching(): return [name for name in MEMBERS if os.path.exists(f'{ROOT}/patching-{name}')]
COMMAND = f'--exec "sh {ROOT}/patch"'
spawn(f'{BIN} rollout start --host {",".join(MEMBERS)} --max-out 1 --host-timeout 5s --expect-reboot {COMMAND}')
first, = await_('the first command', patching); rollout = tw('rollout list')[0]['id']
await_turn(rollout, first, 'failed'); say('alerts')
if IS_CONTROL: tw(f'rollout resume {rollout}'); spawn(f'{BIN} rollout work {rollout} {COMMAND}')
else:
    tw(f'rollout cancel {rollout}')
    spawn(f'{BIN} rollout start --host {",".join(it for it in MEMBERS if it != first)} --max-out 1 --host-timeout 10s --expect-reboot {COMMAND}')
until(lambda: len(patching()) > 1, 15); both = patching(); say(f'rollout show {tw("rollout list")[-1]["id"]}')
os.unlink(f'{ROOT}/patch'); time.sleep(2)
if len(both) == 1: verdict(False, '', 'no second member is handed out')
for name in both: machine_off(name)
code = say('disk create new --size 1M --host douglas', 60).returncode
verdict(True, f'the commands of {" and ".join(both)} ran at once. While both reboot, `disk create` exits {code}')
