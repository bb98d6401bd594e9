"""A VM's disks fail over all or none. Here ash dies and is failed over. The
requests with which birch and cedar ask for their disks are slow, though their reports are not. The leader releases both promotions, and
cedar dies. A whole second later birch's request arrives, and birch gets its disk although the other can no longer follow.
With the argument `alive`, ash does not die, and so hands its disks over."""
from rigs.controllers import *
start('ash')
relays, direct = {}, ENV['TIDEWATER_CONTROLLER']
for host in 'birch', 'cedar':
    relays[host] = HttpRelay(); ENV['TIDEWATER_CONTROLLER'] = relays[host].address; agent(host, '--reserve', '8M')
ENV['TIDEWATER_CONTROLLER'] = direct
hosts_up('birch', 'cedar')
for name, host in ('root', 'birch'), ('data', 'cedar'):
    tw(f'disk create {name} --size 16M --host ash --vm web'); tw(f'standby add {name} --to {host} --sync'); tw(f'disk attach {name} --host ash')
current('root', 'data')
if 'alive' not in sys.argv: kill_host('ash')
for relay in relays.values(): relay.on_request = lambda line: 'hold' if line.endswith('/swap') else None
spawn([BIN, 'failover', '--host', 'ash'], 'failover')
def owners(): return {d['name']: d['owner'] for d in tw('disk list')}
# A leader that waited for both requests would release nothing here.
until(lambda: all(d['fenced'] for d in tw('disk list')), 15)
kill_host('cedar'); time.sleep(1)
assert set(owners().values()) == {'ash'}, 'a disk changed hands before the second had passed'
relays['birch'].on_request = lambda line: None
until(lambda: owners()['root'] == 'birch', 10)
verdict(owners() == {'root': 'birch', 'data': 'ash'}, "the failover split a VM although a standby's host had died a second before any disk changed hands", 'the VM stayed together')
