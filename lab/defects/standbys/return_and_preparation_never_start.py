"""A protected VM of 24 disks is on ash, and an evacuation has moved its standbys off birch. While birch and dogwood are off, the operator
orders the return, and prepares an evacuation of ash. The two hosts come back together with the controller, so both orders begin in one round
of planning. That round's transaction has too many conditions, and so has that of every later round. With `control`, the VM has 20 disks."""
from rigs.loopback import *
begin('ash', 'birch', 'cedar', 'dogwood', 'elm')
names = [f'db{n}' for n in range(20 if 'control' in sys.argv else 24)]
for name in names: tw(f'disk create {name} --size 1M --host ash --vm web')
tw('disk create other --size 1M --host elm'); tw('host cordon elm')
tw('vm protect web --to birch')
for name in names: current(name)
tw('host cordon dogwood'); first = tw('evacuate --host birch --wait')['id']; tw('host uncordon dogwood')
kill('birch'); kill('dogwood'); time.sleep(6)
back = tw(f'evacuation return {first}')['id']; tw('evacuate --host ash --prepare')
stop_controller(); start_agent('birch'); start_agent('dogwood'); time.sleep(1); start_controller()
has_returned = until(lambda: tw(f'evacuation show {back}')['state'] == 'completed', 30, 0.5)
unrelated = run('evacuate --host elm'); print('an evacuation of another host: exit', unrelated.returncode, unrelated.stderr.strip())
has_moved = until(lambda: show('other')['owner'] != 'elm', 15, 0.5)
print([line.split(' WARN ')[1] for line in log('ctl').splitlines() if 'cannot plan' in line][-1:])
state = f'evacuations: {[it["state"] for it in tw("evacuation list")]}; the disk of the other host has moved: {has_moved}; alerts {alerts()}'
verdict(not (has_returned and has_moved), f'every host is up, and the return has not ended after 30 s; {state}', state)
