"""`patch_failed` comes back whenever a host that was repaired long ago is cordoned or evacuated.

birch fails its patch. The operator cancels the rollout, repairs birch and uncordons it, which ends the alert as the runbook says. birch takes disks again.
A later, ordinary `evacuate --host birch` raises `patch_failed` anew. Right: no alert. The control ends the alert with `rollout done`."""
from rigs.watch_rig import *

for name in ('ash', 'birch', 'cedar'): host(name)
control_plane('')
rollout = tw('rollout start --no-reboot --host birch --max-out 1')['id']
await_('the turn of birch', lambda: run(f'rollout take {rollout} --host birch').returncode == 0)
tw(f'rollout done {rollout} --host birch --failed'); await_('the alert', lambda: 'patch_failed/birch' in alerts())
tw(f'rollout cancel {rollout}'); tw(f'rollout done {rollout} --host birch' if IS_CONTROL else 'host uncordon birch'); await_('the end of the alert', lambda: not alerts())
tw('disk create db --size 16M --host birch'); tw('evacuate --host birch --wait'); time.sleep(3)
verdict(alerts(), f'an ordinary evacuation raises {[it["message"] for it in tw("alerts")]}', 'no alert')
