"""A host that is alive is failed over, and its VM has asynchronous standbys. The host hands the disks over four at a time, and dies after the first
handoff. The other standbys cannot be promoted without it, so the VM is split although no standby's host has died (P48).
With `sync`, the standbys are synchronous. With `control`, the host lives."""
from rigs.operator_rig import *
begin('ash', 'birch'); disks = [f'd{n}' for n in range(8)]
for disk in disks: tw(f'disk create {disk} --size 1M --host ash --vm web'); put(disk, b'a' * 4096)
tw('vm protect web --to birch' + ' --sync' * ('sync' in sys.argv))
for disk in disks: current(disk)
def dies(number, is_towards_server, data):
    if b'/swap' in data: agents['ash']['p'].kill()
if not CONTROL: relays['ash'].holds = relays['birch'].holds = dies
result = run('failover --host ash'); until(lambda: not tw('move list --active'), 30)
owners = {d['name']: d['owner'] for d in tw('disk list')}
print('exit', result.returncode, owners, result.stderr, '; vm recover exits', run('vm recover web --as new').returncode)
verdict(len(set(owners.values())) > 1, 'the failover has promoted only some of the disks of a VM', 'the VM stayed together')
