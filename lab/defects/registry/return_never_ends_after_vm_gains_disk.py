"""The standbys of a protected VM leave birch in an evacuation. During the maintenance the VM gains a disk, and `vm protect` is run
again, as the manual says. The evacuation is then returned. The return knows only the old disks, and seeds their replacements on
birch. Standbys that are together are never parted, so those replacements never take over. The return never ends, lists nothing as
blocked, and no alert fires. No fault is needed."""
from rigs.controllers import *
start('ash birch cedar')
for name in 'root', 'data': tw(f'disk create {name} --size 16M --host ash --vm web'); write('ash', name, 1)
tw('vm protect web --to birch'); current('root', 'data')
evacuation = tw('evacuate --host birch --wait')['id']
tw('disk create logs --size 16M --vm web'); tw('vm protect web'); current('root', 'data', 'logs')
result = run(f'evacuation return {evacuation} --wait', timeout=45)
print('evacuation return --wait: exit', result.returncode, '; evacuations:', [(e['state'], e['blocked']) for e in tw('evacuation list')], '; alerts:', alerts())
print('standbys:', [(d['name'], d['standby']['host'], d['standby']['moving_to']) for d in tw('disk list')])
verdict(result.returncode is None, 'the return of 32 MiB of standbys has not ended after 45 s, and says nothing of why', 'the return ended')
