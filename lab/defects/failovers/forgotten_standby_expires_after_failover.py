"""After the registry's backup, birch's agent dies and the standby moves from there to cedar, and a guest flushes a write that only the owner and cedar have. The owner is lost
together with the registry, and cedar is down. The operator restores the backup, waives both hosts and promotes birch, which the old record lists as in sync.
Cedar then returns with the only copy of that write. It must be kept, but was listed as an ordinary leftover, which expires without an alert.
With the argument `known`, the backup is taken while cedar is being prepared, so the record knows it as the replacement."""
from rigs.loopback import *
begin('ash', 'birch', 'cedar')
tw('disk create db --size 16M --host ash'); protect('db', 'birch', '--sync')
assert writes(connect('ash', 'db'), OLD)
if 'known' not in sys.argv: backup = back_up()
evacuation = tw('evacuate --host birch --prepare --wait')['id']
if 'known' in sys.argv: backup = back_up()
kill('birch'); assert writes(connect('ash', 'db'), OLD, wait=15)
tw(f'evacuation start {evacuation}')
def is_replaced(): standby = show()['standby']; return (standby['host'], standby['state'], standby['can_promote']) == ('cedar', 'current', True)
assert until(is_replaced, 40), show(); assert writes(connect('ash', 'db'), NEW)
kill('ash'); kill('cedar'); restore(backup); start_controller(); start_agent('birch'); hosts_up('birch')
assert until(lambda: run('host waive ash cedar').returncode == 0, 20), run('host waive ash cedar').stderr
time.sleep(3); promoted = run('standby promote db')
assert promoted.returncode == 0, promoted.stderr
served = reads(connect('birch', 'follow/db')); assert served == OLD, served
start_agent('cedar'); hosts_up('cedar')
def kept(): return [a['message'] for a in tw('alerts') if 'kept' in a['kind'] and 'cedar' in a['message']]
until(kept, 15); recovered = run('disk recover db --as rescued --from cedar')
found = reads(connect('birch', 'follow/rescued'))
state = f'the disk serves {served}; copies {copies()}; alerts {kept()}; `disk recover` gives {found} {recovered.stderr.strip()}'
verdict(not kept() or found != NEW, f'cedar alone has the flushed {NEW}, but {state}', state)
