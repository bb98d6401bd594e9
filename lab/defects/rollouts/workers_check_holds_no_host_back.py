"""`rollout work --check` is accepted for a rollout that was started without one, and then holds nothing back (its help: "A host must pass it to be done"; P146, P156).

Every run of the check fails, after five seconds. Meanwhile each host is called done, the whole fleet gets the patch, and the command exits 0. `--migrate` is refused in the same
position. Right: the command is refused, or the rollout waits for the check. With `control` the rollout was started with that check."""
from rigs.night_rig import *

for name in 'ash', 'birch', 'cedar', 'douglas': add_machine(name)
start_controller(); check = '--check "sleep 5; false"'
first = worker(f'rollout start --all --max-out 1 --no-reboot --wait {check * IS_CONTROL}'); rollout = last_rollout(); first.kill()
worked = run(f'rollout work {rollout} --exec true {check}', 60); say(f'rollout show {rollout}')
done = [name for name in hosts if turn(rollout, name)['state'] == 'done']
verdict(done, f'the command exits {worked.returncode}, and {done} are done, although none has passed the check', f'it exits {worked.returncode}, and no host is done')
