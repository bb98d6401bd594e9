"""birch holds the standby of db, and is evacuated. The planner seeds the replacement on cedar, which reports to the controller but
which the owner cannot reach. A move would be redirected after 10 s. A replacement never is, although dogwood is free. The
evacuation never ends, lists nothing as blocked, ignores --give-up, and no alert fires."""
from rigs.controllers import *
from rigs.relay import Relay
start('ash birch')
relay = Relay(IP, 7502); relay.cut()
agent('cedar', '--advertise', relay.address); agent('dogwood'); hosts_up('cedar', 'dogwood')
tw('disk create db --size 16M --host ash'); write('ash', 'db', 1)
tw('standby add db --to birch --sync'); current('db')
tw('host cordon dogwood')
evacuation = tw('evacuate --host birch --give-up 10s')['id']
assert until(lambda: disk('db')['standby']['moving_to'] == 'cedar', 10)
tw('host uncordon dogwood')
show = lambda: tw(f'evacuation show {evacuation}')
has_ended = until(lambda: show()['state'] != 'running', 90, 0.5)
print('state:', show()['state'], '; blocked:', show()['blocked'], '; alerts:', alerts(), '; standby:', disk('db')['standby'])
verdict(not has_ended and not alerts() and not show()['blocked'],
        'after 90 s the evacuation still waits for a replacement that cannot be reached, with no alert and nothing blocked', 'the evacuation ended, or says why it waits')
