"""`ash` was evacuated, and has not come back from its reboot, so the evacuation's return waits for it, as the runbook says. Other work on its disks then waits too:
- `standby`: the evacuation of the host of a disk's standby never ends, although its dry run lists nothing as blocked.
- `vm`: `vm move` to a healthy host never ends, and ignores `--give-up`.
- `prepare`: the preparation of the disk's present host never copies the disk.
With `control`, no return is ordered."""
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar', 'elm')
tw('disk create db --size 4M --host ash --vm web'); put('db', os.urandom(4 << 20))
id = tw('evacuate --host ash --wait')['id']; kill('ash'); owner = show()['owner']
second, third = sorted({'birch', 'cedar', 'elm'} - {owner}); protect('db', second)
assert until(lambda: not next(h['up'] for h in tw('host list') if h['name'] == 'ash'), 15)
if not CONTROL: tw(f'evacuation return {id}')
if 'vm' in sys.argv: line = f'vm move web --to {third} --give-up 5s'
else:
    line = f'evacuate --host {owner} --prepare' if 'prepare' in sys.argv else f'evacuate --host {second}'
    if run(line + ' --dry-run').returncode: verdict(False, '', 'the dry run lists an obstacle')
result = run(line)
if result.returncode: verdict(False, '', 'it is refused: ' + result.stderr)
def shown(): return tw(f'evacuation show {json.loads(result.stdout)["id"]}')
has_ended = until(lambda: shown()['state'] in ('completed', 'prepared', 'failed'), 20, 0.2)
print(shown()['state'], shown()['blocked'], alerts())
verdict(not has_ended, f'`{line}` is still {shown()["state"]} after 20 s', f'it is {shown()["state"]}')
