"""ash, birch and cedar run etcd. A rollout has patched one of them and is paused, as it also is between two windows. That host then needs a repair, so the operator
evacuates it, and `host wait --safe` exits 0. The rollout goes on, and hands a second member out. Both machines are switched off as they were allowed to be, and the registry has no majority.
Right: a member that was called safe counts as gone for ten minutes, or is not called safe. With `control` the repaired host is not part of the rollout that goes on."""
from rigs.fleet_etcd_rig import *


def ready(): return next((it['name'] for it in tw(f'rollout show {rollout}')['hosts'] if it['state'] == 'ready'), None)
rollout = tw(f'rollout start --no-reboot --host {",".join(MEMBERS)} --max-out 1')['id']
first = await_('a host to be ready', ready)
tw(f'rollout take {rollout} --host {first}'); tw(f'rollout pause {rollout}')
machine_off(first); machine_on(first)
await_('the report', lambda: run(f'rollout done {rollout} --host {first}').returncode == 0); await_turn(rollout, first, 'done')
if IS_CONTROL: tw(f'rollout cancel {rollout}')
fill('db', first, 4); tw(f'evacuate --host {first} --wait')
if say(f'host wait {first} --safe', 20).returncode: verdict(False, '', f'{first} is not called safe')
if IS_CONTROL: rollout = tw(f'rollout start --no-reboot --host {",".join(it for it in MEMBERS if it != first)} --max-out 1')['id']
else: tw(f'rollout resume {rollout}')
second = until(ready, 15); say(f'rollout show {rollout}')
if not second or run(f'rollout take {rollout} --host {second}').returncode: verdict(False, '', 'no second member is handed out')
machine_off(first); machine_off(second)
code = say('disk create new --size 1M --host douglas', 60).returncode
verdict(True, f'{first} was called safe, and {second} was handed out seconds later. With both off, `disk create` exits {code}')
