"""`disk recover` is under way when the agent with the old copy restarts. That agent hears of the new disk before it has opened the old copy, so the
command fails and says that the copy is gone. The opening is stalled, which needs the debug binary. With `control`, it is not."""
from rigs.operator_rig import *
ENV['TIDEWATER_STALL_DIR'] = ROOT; begin('ash', 'birch')
def stall(point, millis): open(f'{ROOT}/{point}', 'w').write(str(millis))
def is_pending(point): return os.path.exists(f'{ROOT}/{point}')
tw('disk create db --size 1M --host ash'); put('db', b'kept' * 1024)
tw('evacuate --host ash --wait'); tw('host uncordon ash')
stall('copy-before-identity', 60000); recovery = background('disk', 'recover', 'db', '--as', 'new', '--from', 'ash')
assert until(lambda: not is_pending('copy-before-identity'), 30), 'this is not the debug binary'
kill('ash')
if not CONTROL: stall('copy-before-open', 3000)
start_agent('ash'); error = recovery.communicate()[1]
assert until(lambda: not is_pending('copy-before-open'), 30)
is_made = recovery.returncode in (0, 3) and until(lambda: show('new')['serving'], 30) and contents('new')[:4096] == b'kept' * 1024
verdict(not is_made, f'the recovery exits {recovery.returncode}: {error.strip()}', 'the disk was recovered')
