"""A protected VM has two disks, and one has been moved to another host. The standbys' host then dies for good, and the controller starts to seed
replacements. The operator brings the disks together with `vm move`, as the runbook says. Four hosts are up and have room, so within 60 s
the VM must have current standbys again, or `standby_lost` must say why not."""
from rigs.hosts import *
ctl = Host('ctl', 'controller'); ctl.controller_options = ['--replace-standby-after', '5s']
ash, birch, cedar, elm, fir = [Host(name) for name in ('ash', 'birch', 'cedar', 'elm', 'fir')]
start_all()
for disk in 'root', 'data': tw(f'disk create {disk} --size 8M --host ash --vm web'); assert ash.write(OLD, export=disk)
def is_protected(): return is_current('root') and is_current('data')
def standbys(): return [(s['host'], s['state'], s['moving_to']) for s in (show(disk)['standby'] for disk in ('root', 'data'))]
tw('vm protect web --sync --to birch'); assert until(is_protected)
tw('move start data --to elm --wait'); birch.kill(); time.sleep(20)
print('standbys, as (host, state, moving to):', standbys())
tw('vm move web --wait')
is_mended = until(lambda: is_protected() or 'standby_lost' in alerts(), 60)
print('after the disks are together:', standbys(), alerts())
verdict(not is_mended, '60 s later the VM still has only its dead standbys, and their replacements wait on two hosts', 'the VM is protected again, or an alert says why not')
