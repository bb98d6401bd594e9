"""A disk with a standby needs two hosts outside those that are evacuated. The runbook's check for that is a dry run, which must
exit 1 and list the disk as blocked. With only one such host the dry run exits 0, the evacuation is accepted, it cordons the hosts
and hands the disk over, and it then never ends. The check looks at the planner's first round only, in which a standby whose disk
must move first is not placed yet."""
from rigs.controllers import *
start('ash birch cedar')
tw('disk create db --size 16M --host ash'); write('ash', 'db', 1)
tw('standby add db --to birch --sync'); current('db')
dry = run('evacuate --host ash --host birch --dry-run')
print('dry run: exit', dry.returncode, '; blocked:', json.loads(dry.stdout).get('blocked'))
real = run('evacuate --host ash --host birch --wait', timeout=30)
print('evacuate --wait: exit', real.returncode, '; evacuations:', [(e['state'], e['blocked']) for e in tw('evacuation list')])
verdict(dry.returncode == 0 and real.returncode != 0, 'the dry run exited 0 for an evacuation that cannot end', 'the dry run agrees with the evacuation')
