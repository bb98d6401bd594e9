"""A canary fails while VMs are on their way to it. The halted rollout still hands some to that host, and after the repair it sends the others while the host soaks anew
(P154: it sends no VM to a soaking host; P156: a failed host is cordoned).

The canary is patched and soaks, and the next host begins to drain its five disks to it. The canary is then reported as failed. The operator repairs it and resumes the rollout,
and it soaks for a minute. A third host has room all the time. With `control` the canary fails during its first soak."""
from rigs.core_rig import *

for name in 'ash', 'birch', 'cedar': Host(name, '--uplink 80Mbit')
start()
for name in 'birch', 'cedar':
    for n in range(5): tw(f'disk create {name}{n} --size 24M --host {name}'); h = H[name].connect(f'{name}{n}'); fill(h, 24); h.shutdown()
id = tw(f'rollout start --all --max-out 1 --no-reboot --soak {60 if IS_CONTROL else 2}s')['id']
def turn(name): return next(host for host in tw(f'rollout show {id}')['hosts'] if host['name'] == name)
def arrived(): return [disk['name'] for disk in tw('disk list') if disk['owner'] == 'ash']
await_('the canary', lambda: turn('ash')['state'] == 'ready'); tw(f'rollout take {id} --host ash'); tw(f'rollout done {id} --host ash'); await_('its return', lambda: turn('ash')['state'] == 'done')
if not IS_CONTROL: await_('a move', lambda: any((move['to'], move['state']) == ('ash', 'copying') for move in tw('move list --active')))
tw(f'rollout done {id} --host ash --failed'); before = arrived(); assert tw(f'rollout show {id}')['state'] == 'halted'
time.sleep(10); while_failed = [disk for disk in arrived() if disk not in before]; before = arrived(); say([(move['disk'], move['to'], move['state']) for move in tw('move list')])
tw(f'rollout set {id} --soak 60s'); tw(f'rollout done {id} --host ash'); tw(f'rollout resume {id}'); time.sleep(15)
while_soaking = [disk for disk in arrived() if disk not in before]; assert turn('ash')['soaks_until']; say(run(f'rollout show {id}').said)
verdict(while_failed or while_soaking, f'the rollout handed {while_failed} to its failed canary, and {while_soaking} while that soaked', 'the canary got no VM while it had failed or soaked')
