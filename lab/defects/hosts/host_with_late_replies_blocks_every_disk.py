"""After a power failure, one host's reports reach the controller, but the replies come back too late for its agent. Its reports then echo
no timestamp, so none counts as an answer to the roll call. But the host counts as up, so it is never overdue and cannot be waived.
A disk that has nothing to do with that host is not served, does not show `waiting`, raises no alert, and no command starts it."""
from rigs.loopback import *
begin('ash', 'birch')
tw('disk create db --size 16M --host ash'); assert writes(connect('ash', 'db'), OLD)
stop_controller(); kill('ash'); kill('birch')
for identity in glob.glob(f'{ROOT}/ash/copies/*/identity'): os.utime(identity)  # The agent takes this for a reboot.
def is_late(number, is_towards_server, data):
    if not is_towards_server: time.sleep(6)
relays['birch'].holds = is_late
start_controller(); start_agent('ash'); start_agent('birch')
def is_served(): return show()['serving']
if until(lambda: is_served() or show()['waiting'], 60, 0.5):
    if not is_served(): run(show()['waiting']['command'].removeprefix('tidewater '))
    verdict(not until(is_served, 30), 'the command in the alert does not end the wait', 'the disk is served')
told = f'hosts up: {[h["name"] for h in tw("host list") if h["up"]]}; alerts {alerts()}'
waived, forced = run('host waive birch'), run('disk force-start db')
verdict(True, f'after 60 s the disk neither serves nor shows a wait; {told}; `host waive` exits {waived.returncode}, `disk force-start` exits {forced.returncode}, and it is then served: {until(is_served, 10)}', '')
