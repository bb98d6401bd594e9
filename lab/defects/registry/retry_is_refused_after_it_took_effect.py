"""The answer to `disk delete` or `host remove` is lost, because the connection breaks. The command line sends the request again
with the same key, as it is meant to. The handler checks that the disk or the host exists before it looks for the stored result,
so the command exits 1 ("there is no disk db") although it has deleted the disk. Exit 1 promises that nothing has changed."""
from rigs.controllers import *
start('ash birch')
tw('disk create db --size 16M --host ash')
kill_host('birch'); await_down('birch')
relay, untrue = HttpRelay(), []
for command, has_taken_effect in [('disk delete db', lambda: not tw('disk list')),
                                  ('host remove birch', lambda: 'birch' not in [h['name'] for h in tw('host list')])]:
    answers = iter(['lose'])
    relay.on_request = lambda line: next(answers, None) if line.startswith('DELETE') else None
    result = run(command, env=dict(ENV, TIDEWATER_CONTROLLER=relay.address))
    print(f'{command}: exit {result.returncode}, took effect: {has_taken_effect()}. {result.stderr.strip()}')
    if result.returncode == 1 and has_taken_effect(): untrue.append(f'`{command}`')
verdict(untrue, ' and '.join(untrue) + ' exited 1 after taking effect', 'no command that took effect exited 1')
