"""A protected VM leaves ash in an evacuation, and gains a disk during the maintenance. The return brings back only the disks that had left.
It exits 0 with the VM on two hosts, where its common point stands still. No fault is needed. (There is no libvirt here.)"""
from rigs.controllers import *
start('ash birch cedar')
for name in 'root', 'data': tw(f'disk create {name} --size 16M --host ash --vm web'); write('ash', name, 1)
tw('vm protect web --to birch'); current('root', 'data')
evacuation = tw('evacuate --host ash --wait')['id']
tw('disk create logs --size 16M --vm web'); tw('vm protect web'); current('root', 'data', 'logs')
result = run(f'evacuation return {evacuation} --wait'); time.sleep(7)
vm = tw('vm show web')
print('evacuation return --wait: exit', result.returncode, '; disks on:', vm['disk_hosts'], '; protection:', vm['protection'])
verdict(len(vm['disk_hosts']) > 1, 'the return left a protected VM on ' + ' and '.join(vm['disk_hosts']), 'the VM is on one host')
