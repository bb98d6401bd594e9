"""An archive's store is filling up, so the operator lowers `--keep` of its only service, and restarts that. Seconds stand for the days here.

The former `--keep` is still stored under `retentions/`, and counts for as long as it said, for all later points too. So nothing is pruned for
90 days, and neither the service's log nor any command says why (P262). b108e9c6 pruned at once. With `control`, the first `--keep` is as short."""
from rigs.oncall_rig import *

ARCHIVE = f'file://{ROOT}/archive --key {ROOT}/key'
def serve(keep): return spawn([BIN, 'archive', 'serve', *ARCHIVE.split(), '--all', '--every', '1s', '--keep', keep], 'service')
def points(): return [it['at'] for it in tw(f'archive list {ARCHIVE}')]

cluster('ash'); tw('disk create db --size 4M --host ash'); put('db', b'A' * MIB); tw(f'archive init {ARCHIVE}')
first = serve('3s' if CONTROL else '90d'); assert until(points, 30, .2); first.terminate(); first.wait(); time.sleep(4)
before = points(); serve('3s'); assert until(lambda: set(points()) - set(before), 30, .2); later = max(points())
is_pruned = until(lambda: later not in points(), 20, .5)
said = [line for line in log('service').splitlines() if 'WARN' in line or 'ERROR' in line]
verdict(not is_pruned and not said, f'{len(points())} points are kept, also those made under the shorter --keep, and nothing says why', 'the points are pruned, or the log says why not')
