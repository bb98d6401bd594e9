"""A protected VM with 26 disks is evacuated with --all-at-once. The planner handles at most 24 disks at a time, and each part chooses a host of its own
and hands over by itself. `evacuate --wait` exits 0 with the VM on two hosts, where its common point stands still for good."""
from rigs.controllers import *
start('ash birch cedar dogwood')
names = [f'd{n:02}' for n in range(26)]
for name in names: tw(f'disk create {name} --size 4M --host ash --vm web'); write('ash', name, 1)
tw('vm protect web --to birch'); current(*names)
result = run('evacuate --host ash --all-at-once --wait')
time.sleep(8); vm = tw('vm show web')
print('evacuate --wait: exit', result.returncode, '; disks on:', vm['disk_hosts'], '; protection:', vm['protection'])
verdict(len(vm['disk_hosts']) > 1, 'the evacuation left the disks of one VM on ' + ' and '.join(vm['disk_hosts']), 'the VM is on one host')
