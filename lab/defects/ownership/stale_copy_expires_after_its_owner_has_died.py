"""db has moved from ash to birch, and `--keep-stale` is 6 s. birch is lost with its drive about two seconds before that time is up. The stale copy, which is all that is left, still expires.
Right: it expires only once its owner has reported since, as when it gives way. With `control` the retention is 15 s, so birch is known to be down by then."""
from rigs.design_rig import *

for name in ('ash', 'birch'): add_host(name)
start_controller(f'--keep-stale {15 if IS_CONTROL else 6}s'); fill('db', 'ash', 4); tw('move start db --to birch --wait'); time.sleep(4)
power_off('birch'); sh('rm -r birch/data'); time.sleep(0.5)
if not any(it['role'] == 'stale' for it in show('db')['copies']): cannot('the copy had expired before its owner died')
verdict(until(lambda: not images('ash'), 25), 'the last copy of db expired after its owner had died', 'the stale copy is still there')
