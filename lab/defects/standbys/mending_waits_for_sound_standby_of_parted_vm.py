"""One disk of a VM that is protected with --sync has been promoted, so the VM is on ash and cedar, and so are its standbys. The other disk moves
to birch, and ash dies. Only root has lost its standby. Mending wants to replace both standbys on one host, but the sound one has a part in a
common point and may not be replaced, so root keeps its dead standby for good. With `few`, there is no host that could take both."""
from rigs.controllers import *
start('ash birch cedar' + ('' if 'few' in sys.argv else ' dogwood'), '--replace-standby-after', '2s')
for name in 'root', 'data': tw(f'disk create {name} --size 16M --host ash --vm web'); write('ash', name, 1)
tw('vm protect web --to cedar --sync'); current('root', 'data')
tw('standby promote root'); tw('move start data --to birch --wait')
def are_protected(): return all(d['standby']['can_promote'] for d in tw('disk list'))
assert until(are_protected, 10)
kill_host('ash'); await_down('ash')
is_mended = until(are_protected, 30, 0.5)
print('(disk, owner, standby, replacement):', [(d['name'], d['owner'], d['standby']['host'], d['standby']['moving_to']) for d in tw('disk list')])
verdict(not is_mended, 'after 30 s root still has its dead standby, and cannot be failed over', 'both disks can be failed over again')
