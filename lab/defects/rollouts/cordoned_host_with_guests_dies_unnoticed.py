"""ash is evacuated, but its VM has not been migrated yet, so its guest is still attached there and `host wait --safe` says that
ash must stay on. Then ash dies. The controller takes a cordoned host without copies for one that was powered off on purpose.
So the VM is down with no `host_down` alert, and `--failover-after` never fences it, so that it cannot be attached elsewhere.
A control with the same guest on a host that is not cordoned gets both."""
from rigs.controllers import *
start('ash birch cedar dogwood elm fir gum hazel', '--failover-after', '10s')
guests = []
for name, host in ('db', 'ash'), ('control', 'cedar'):
    tw(f'disk create {name} --size 16M --host {host} --vm {name}')
    h = nbd.NBD(); h.connect_uri(tw(f'disk attach {name} --host {host}')['nbd_uri']); h.pwrite(b'x' * 4096, 0); guests.append(h)
tw('move start control --to birch --wait')
tw('host cordon cedar'); tw('evacuate --host ash --wait'); tw('host uncordon cedar')
assert run('host wait ash --safe', timeout=2).returncode is None, 'ash should not be safe'
kill_host('ash'); kill_host('cedar')
assert until(lambda: disk('control')['writer'] is None, 30, 0.2), 'the control was not failed over'
until(lambda: disk('db')['writer'] is None, 20, 0.2)
time.sleep(3)  # The alert used to end with the failover, a moment later.
print('alerts:', alerts(), '; writer of db:', disk('db')['writer'], '; writer of control:', disk('control')['writer'])
missing = ['host_down'] * (('host_down', None, 'ash') not in alerts()) + ['automatic failover'] * (disk('db')['writer'] == 'ash')
verdict(missing, 'ash died with a running guest, and got no ' + ' and no '.join(missing), 'ash raised host_down and was failed over')
