"""A rack's failover promotes one of a VM's disks, and refuses the other (P48: all of a VM's disks or none).

The VM's disks are on two hosts of one rack, as they are halfway through a move. One has a sync standby elsewhere, and the other has an async one.
The rack is cut off, and its guest runs on. `failover --rack` takes the first disk from that guest and fences it, although the VM can start nowhere else.
With `control` both disks are on one host, and the failover leaves the VM alone."""
from rigs.core_rig import *

ash, birch, cedar = Host('ash', rack='north'), Host('birch', rack='north'), Host('cedar', rack='south')
start()
tw('disk create root --size 16M --host ash --vm web'); tw('disk create data --size 16M --host ash --vm web')
tw('standby add root --to cedar --sync'); tw('standby add data --to cedar')
if not IS_CONTROL: tw('move start data --to birch --wait')
exports = {disk: tw(f'disk attach {disk} --host ash')['nbd_export'] for disk in ('root', 'data')}
guest = {disk: ash.connect(export) for disk, export in exports.items()}
for h in guest.values(): fill(h, 1)
await_('the standbys', lambda: in_sync('root') and show('data')['standby']['state'] == 'current')
for host in ash, birch: host.deafen('10.9.0.100'); host.deafen(cedar.ip); host.sh('nft add chain ip f o "{ type filter hook output priority 0; }"; nft add rule ip f o ip daddr "{ 10.9.0.100, ' + cedar.ip + ' }" drop')
await_('the silence', lambda: sum(host['up'] for host in tw('host list')) == 1); time.sleep(2)
plan, done = run('failover --rack north --dry-run'), run('failover --rack north')
say('the dry run exits', plan.returncode, plan.said); say('the failover exits', done.returncode, done.said)
time.sleep(5); owners = {disk: show(disk)['owner'] for disk in exports}; promoted = [disk for disk, host in owners.items() if host == 'cedar']
for host in ash, birch: host.mend(); host.sh('nft flush chain ip f o')
await_('the hosts', lambda: sum(host['up'] for host in tw('host list')) == 3); time.sleep(3)
say('owners:', owners, 'fenced:', {disk: show(disk)['fenced'] for disk in exports})
verdict(len(promoted) == 1, f'the failover promoted {promoted} alone, and left the VM with its disks on {owners}', 'the disks of the VM went together')
