"""A patch makes the canary's agent crash again and again. The canary neither fails nor ends its soak, and no alert names it (P154, P156, P194).

systemd restarts the agent at once, so it is never silent for 5 s. Each restart throws away the time that it has soaked since that was last stored, which happens every 5 s or
tenth of the soak. With the default soak, a crash each minute is enough. Right: the canary fails, or `rollout_stuck` fires, or the time in which it was heard counts.
With `control` the agent does not crash. With `long` this goes on for 33 minutes, which outlasts the delay of `rollout_stuck`. Only a `move_stuck` that "names no obstacle" then fires."""
from rigs.night_rig import *

for name in 'ash', 'birch', 'cedar': add_machine(name)
start_controller(); fill('db', 'cedar', 4); is_long = 'long' in sys.argv
worker(f'rollout start --all --max-out 1 --no-reboot --soak {"10m" if is_long else "15s"} --exec true'); rollout = last_rollout()
canary = await_('the canary', lambda: next((name for name in hosts if turn(rollout, name)['state'] == 'done'), None))
began = time.time(); end = began + (33 * 60 if is_long else 75)
def has_news():
    shown = tw(f'rollout show {rollout}')
    return shown['state'] != 'running' or sum(it['state'] == 'done' for it in shown['hosts']) > 1 or any(it['kind'].startswith(('rollout', 'patch')) for it in tw('alerts'))
while time.time() < end and not has_news():
    time.sleep(40 if is_long else 2.5)
    if not IS_CONTROL: power_off(canary); power_on(canary)
say(f'rollout show {rollout}'); say('alerts')
verdict(not has_news(), f'after {time.time() - began:.0f} s {canary} still soaks, with no failure and no alert about it', f'the rollout is {state_of(rollout)} after {time.time() - began:.0f} s')
