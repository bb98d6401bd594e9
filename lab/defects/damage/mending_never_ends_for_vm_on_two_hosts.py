"""The two disks of a VM that is protected with --sync are on different hosts, as a move of one disk, a partial failover or a return can
leave them. The host of their standbys dies. Mending seeds replacements, which catch up, but they may take over only once they have a
common point, and a VM on two hosts gets none. So both disks keep their dead standbys for good, and neither can be failed over."""
from rigs.controllers import *
start('ash birch cedar dogwood', '--replace-standby-after', '2s')
for name in 'root', 'data': tw(f'disk create {name} --size 16M --host ash --vm web'); write('ash', name, 1)
tw('vm protect web --to birch --sync'); current('root', 'data')
tw('move start data --to cedar --wait')
assert until(lambda: all(d['standby']['can_promote'] for d in tw('disk list')), 10)
kill_host('birch'); await_down('birch')
is_mended = until(lambda: all(d['standby']['can_promote'] for d in tw('disk list')), 45, 0.5)
print('(disk, owner, standby, replacement):', [(d['name'], d['owner'], d['standby']['host'], d['standby']['moving_to']) for d in tw('disk list')])
verdict(not is_mended, 'after 45 s the replacements have not taken over, and neither disk can be failed over', 'both disks can be failed over again')
