"""A relay between the operator and the controller withholds the answer to one command, and keeps its connection open. The controller's health
checks, which use other connections, go on passing. The command must end all the same, by asking again.

The command is `disk verify`. With the argument `promote` it is `standby promote`."""
from rigs.controllers import *
from rigs.relay import Relay
start('ash birch')
tw('disk create db --size 8M --host ash'); tw('standby add db --to birch --sync'); current('db')
line, word = ('standby promote db', b'/promote') if 'promote' in sys.argv else ('disk verify db', b'/verify')
relay, withheld = Relay(IP, 7400), []
def holds(number, is_towards_server, data):
    if is_towards_server and word in data and not withheld: withheld.append(number)
    return not is_towards_server and number in withheld
relay.holds = holds
code = run(line, timeout=45, env=dict(ENV, TIDEWATER_CONTROLLER=relay.address)).returncode
assert withheld and code in (None, 0), f'the command exited {code}'
verdict(code is None, f'`{line}` had not ended 45 s after its answer was withheld', 'the command has asked again')
