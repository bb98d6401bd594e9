"""ash runs a guest whose disk has moved to birch. ash dies. An operator then cordons ash, so that nothing is placed there.
The controller takes a cordoned host without copies for one that was powered off on purpose, unless it had guests while it was cordoned and up. So the
alert ends, and `--failover-after` never fences the guest. A control with the same guest on a host that is not cordoned gets both."""
from rigs.controllers import *
start('ash birch cedar dogwood elm fir gum hazel', '--failover-after', '15s')
guests = []
for name, host in ('db', 'ash'), ('control', 'cedar'):
    tw(f'disk create {name} --size 16M --host {host} --vm {name}')
    h = nbd.NBD(); h.connect_uri(tw(f'disk attach {name} --host {host}')['nbd_uri']); h.pwrite(b'x' * 4096, 0); guests.append(h)
    tw(f'move start {name} --to birch --wait')
kill_host('ash'); kill_host('cedar')
await_down('ash'); tw('host cordon ash')
assert until(lambda: disk('control')['writer'] is None, 40, 0.2), 'the control was not failed over'
until(lambda: disk('db')['writer'] is None, 10, 0.2)
print('alerts:', alerts(), '; writer of db:', disk('db')['writer'])
missing = ['host_down'] * (('host_down', None, 'ash') not in alerts()) + ['automatic failover'] * (disk('db')['writer'] == 'ash')
verdict(missing, 'ash died with a running guest and was then cordoned, and has no ' + ' and no '.join(missing), 'ash has host_down and was failed over')
