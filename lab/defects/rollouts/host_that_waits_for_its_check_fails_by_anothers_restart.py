"""A sound host fails its patch, and halts the rollout, because another host's agent restarts (rollouts.md: "The rollout waits if nobody runs" the check; P156).

The worker has died, so ash waits for its check. It was back in time, with all that it had. After `--host-timeout`, the agent of cedar restarts, whose disk has its standby on ash.
For that moment ash lacks a standby that follows, and it is failed as "not back within" the timeout. Right: a host that has been back in time goes on waiting.
With `control` no agent restarts."""
from rigs.night_rig import *

for name in 'ash', 'birch', 'cedar': add_machine(name)
start_controller(); fill('db', 'cedar', 4); protect('db', 'ash')
work = worker('rollout start --host ash --max-out 1 --keep-standbys --expect-reboot --host-timeout 20s --exec true --check true'); rollout = last_rollout()
await_('the patch', lambda: turn(rollout, 'ash').get('patched')); work.kill(); reboot('ash'); await_('its return', lambda: turn(rollout, 'ash').get('check_due'), 15); time.sleep(22)
if turn(rollout, 'ash')['state'] != 'down': cannot('ash has not waited for its check')
if not IS_CONTROL: power_off('cedar'); time.sleep(1); power_on('cedar')
time.sleep(8); worked = say(f'rollout work {rollout} --check true')
verdict(worked.returncode, f'ash is {turn(rollout, "ash")["state"]}: {turn(rollout, "ash").get("error")}', 'ash is done')
