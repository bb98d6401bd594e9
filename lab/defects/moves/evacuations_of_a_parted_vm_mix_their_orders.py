"""A VM has disks on two hosts, and each host has an evacuation of its own. The planner takes the VM's disks as one group, and gives
all of them the order of the first. So a plain evacuation of `ash` hands over a disk on `birch` whose evacuation is only being prepared
(`prepare`), has `--hold` (`hold`) or is paused (`pause`). If the other disk is the first, the plain evacuation never ends.
With `control`, the two disks belong to two VMs."""
from rigs.operator_rig import *
mode = next((word for word in ('hold', 'pause') if word in sys.argv), 'prepare')
begin('ash', 'birch', 'cedar', 'elm')
for vm, hosts in dict(x=('ash', 'birch'), y=('birch', 'ash')).items():  # Each host has the first disk of one VM.
    for host in hosts:
        tw(f'disk create {vm}-{host} --size 4M --host {host} --vm {vm}{host * CONTROL}'); put(f'{vm}-{host}', os.urandom(4 << 20))
if mode == 'pause':
    slow = tw('move start x-birch --to elm --hold'), tw('move start y-birch --to elm --hold')
    other = tw('evacuate --host birch'); tw(f'evacuation pause {other["id"]}')
    for job in slow: tw(f'move abort {job["id"]}')
else: other = tw(f'evacuate --host birch --{mode}'); until(lambda: all(m['state'] == 'ready' for m in tw('move list --active')), 10)
plain = tw('evacuate --host ash')
has_ended = until(lambda: tw(f'evacuation show {plain["id"]}')['state'] == 'completed', 20); time.sleep(2)
left = [disk for disk in ('x-birch', 'y-birch') if show(disk)['owner'] != 'birch']
shown = tw(f'evacuation show {plain["id"]}')
print('ash:', shown['state'], shown['blocked'], '; birch:', tw(f'evacuation show {other["id"]}')['state'], [(m['disk'], m['state'], m['held']) for m in tw('move list')], alerts())
verdict(left or not has_ended, f'with `{mode}`, {left} were handed over, and the evacuation of ash is {shown["state"]}', 'ash is empty, and birch has its disks')
