"""A return is paused while the moves of a VM are still queued. The runbook says that other evacuations and `vm move` go ahead meanwhile.
- `vm`: `vm move` is refused.
- `prepare`: the preparation of the disk's present host says `prepared`, and has copied nothing.
With `control`, the return is cancelled instead."""
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar')
tw('disk create db --size 4M --host ash --vm web'); put('db', os.urandom(4 << 20))
id = tw('evacuate --host ash --wait')['id']; kill('ash'); owner = show()['owner']; third, = {'birch', 'cedar'} - {owner}
assert until(lambda: not next(h['up'] for h in tw('host list') if h['name'] == 'ash'), 15)
back = tw(f'evacuation return {id}')['id']; tw(f'evacuation {"cancel" if CONTROL else "pause"} {back}')
start_agent('ash'); hosts_up('ash'); time.sleep(2)
line = f'vm move web --to {third}' if 'vm' in sys.argv else f'evacuate --host {owner} --prepare'
result = run(line)
if result.returncode: verdict(True, f'`{line}` is refused: {result.stderr.strip()}', '')
def shown(): return tw(f'evacuation show {json.loads(result.stdout)["id"]}')
has_ended = until(lambda: shown()['state'] in ('completed', 'prepared'), 20, 0.2)
print(copies(), [(m['to'], m['state'], m['bytes_sent']) for m in shown()['moves']], shown()['blocked'])
verdict(not has_ended or not any(m['bytes_sent'] for m in shown()['moves']), f'`{line}` is {shown()["state"]}, and has copied nothing', f'it is {shown()["state"]}')
