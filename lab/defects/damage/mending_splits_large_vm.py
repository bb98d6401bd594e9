"""A protected VM may have 32 disks. This one has 26, and the host of its standbys dies. Mending places at most 24 disks at a time,
and the second part does not see where the first has just gone. The replacements are seeded on two hosts, so they never have a
common point and never take over. They count as healthy, so mending does nothing more, and the VM stays unprotected for good."""
from rigs.controllers import *
start('ash birch cedar dogwood', '--replace-standby-after', '2s')
names = [f'd{n:02}' for n in range(26)]
for name in names: tw(f'disk create {name} --size 4M --host ash --vm web'); write('ash', name, 1)
tw('vm protect web --to birch'); current(*names)
kill_host('birch'); await_down('birch')
is_mended = until(lambda: tw('vm show web')['protection']['state'] == 'current', 45, 0.5)
places = [(d['standby']['host'], d['standby']['moving_to']) for d in tw('disk list')]
print('(standby, replacement):', {place: places.count(place) for place in set(places)}, '; alerts:', {kind for kind, _, _ in alerts()})
verdict(not is_mended, 'mending spread the new standbys of one VM over several hosts, and after 45 s the VM is still unprotected', 'the VM is protected again')
