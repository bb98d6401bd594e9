"""A cancellation calls a patched host done, and puts it to use, although it would fail `--check` (P191, P155, and rollouts.md: "A host is done once it ... passes any --check").

A bad patch goes to two hosts at once. The first fails its check, so the rollout halts and its worker exits. The second comes back later, and waits for its check. The operator
cancels the rollout, as the alert offers. The second host is at once `done` and open, raises no alert, and as the emptiest host gets the next disk.
Right: it stays out of use until it has passed the check or an operator opens it. With `control` the operator does not cancel."""
from rigs.night_rig import *

for name in 'ash', 'birch', 'cedar': add_machine(name)
start_controller(); fill('db', 'cedar', 32)
work = worker('rollout start --host ash,birch --max-out 2 --canary 0 --expect-reboot --exec true --check false'); rollout = last_rollout()
await_('both patches', lambda: all(turn(rollout, name).get('patched') for name in ('ash', 'birch')))
reboot('ash'); await_('the halt', lambda: work.poll() is not None); reboot('birch')
await_('its return', lambda: turn(rollout, 'birch').get('check_due'))
if not IS_CONTROL: tw(f'rollout cancel {rollout}')
until(lambda: turn(rollout, 'birch')['state'] != 'down', 8); tw('disk create new --size 16M'); say(f'rollout show {rollout}'); say('alerts')
state, is_open = turn(rollout, 'birch')['state'], not host('birch')['cordoned']
verdict(is_open, f'birch has the bad patch and has passed no check, but it is {state} and open, and the next disk has gone to {owner("new")}', f'birch is {state}, and cordoned')
