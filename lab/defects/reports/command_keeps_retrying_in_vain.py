"""The first try of `disk delete` is lost while the controller restarts. The controller answers the next try with the news that the outcome cannot be known,
which no later try changes. The command nevertheless sends it again five times a second, until 12 s have passed."""
from rigs.controllers import *
start('ash'); tw('disk create db --size 16M --host ash')
relay, tries = HttpRelay(), []
def restart_under_the_first_try(line):
    if not line.startswith('DELETE'): return None
    tries.append(line)
    if len(tries) == 1: kill(controllers[0]); controller()
relay.on_request = restart_under_the_first_try
result = run('disk delete db --force', env=dict(ENV, TIDEWATER_CONTROLLER=relay.address))
print(f'disk delete: exit {result.returncode} after {len(tries)} tries,', result.stderr.strip())
assert result.returncode == 3 and 'no record' in result.stderr
verdict(len(tries) > 20, 'the command went on trying after it had been told that its outcome cannot be known', 'the command ended at once')
