"""There is no fault. A protected VM has two disks on ash, whose standbys have come to lie on two hosts after one disk was promoted.

In the first story, ash is prepared for an evacuation, and each disk is promoted, so that both standbys are on ash and have replacements on
two hosts. The operator brings the disks together with `vm move`, and starts the evacuation.
With the argument `return`, the host of one standby is evacuated, `vm protect` brings the standbys together, and the evacuation is returned.
Either way it must end within 60 s, or list what blocks it."""
from rigs.hosts import *
ctl = Host('ctl', 'controller')
hosts = [Host(name) for name in ('ash', 'birch', 'cedar', 'elm', 'fir')]
start_all(); disks = 'root', 'data'
def places(): return [(v['owner'], v['standby']['host'], v['standby']['moving_to']) for v in map(show, disks)]
def step(line): value = tw(line); time.sleep(2); print(f'{line}: (owner, standby, replacement) are {places()}'); return value
for disk in disks: tw(f'disk create {disk} --size 8M --host elm --vm web'); assert machines['elm'].write(OLD, export=disk)
tw('vm protect web --sync --to birch'); assert until(lambda: all(map(is_current, disks)))
step('standby promote root'); step('vm move web --to ash --wait')
first, second = [place[1] for place in places()]
if first == second: verdict(False, '', 'the standbys were kept together')
if 'return' in sys.argv:
    earlier = step(f'evacuate --host {second} --wait'); step(f'vm protect web --sync --to {first}'); assert until(lambda: all(map(is_current, disks)))
    ordered = step(f'evacuation return {earlier["id"]}')
else:
    others = [host.name for host in hosts if host.name not in ('ash', second)]  # The cordons only make the planner's choice certain.
    for name in others: tw(f'host cordon {name}')
    ordered = tw('evacuate --host ash --prepare'); step('standby promote root')
    for name in others: tw(f'host uncordon {name}')
    step('standby promote data'); step('vm move web --wait'); step(f'evacuation start {ordered["id"]}')
def evacuation(): return tw(f'evacuation show {ordered["id"]}')
has_ended = until(lambda: evacuation()['ended_at'] or evacuation()['blocked'], 60)
verdict(not has_ended, f'after 60 s the evacuation is still running, with nothing blocked and the alerts {alerts()}: {places()}', 'the evacuation ended, or says why not')
