"""One service keeps every disk's backups for 90 days. A second backs one VM up more often to the same archive, and keeps those points only briefly.
The cluster stores both schedules side by side, and gives that VM the shorter period.

Each service prunes every point of its subjects by its own `--keep`. So the second deletes the VM's whole history as it starts, and no error or alert
says so (P262). With `reverse`, the service for all disks has the short `--keep`, and deletes what the VM's own service is to keep for 90 days.
Seconds stand for the hours here. With `control`, both services keep points for 90 days."""
from rigs.oncall_rig import *

ARCHIVE = f'file://{ROOT}/archive --key {ROOT}/key'
long, short = ('--vm shop', '--all') if 'reverse' in sys.argv else ('--all', '--vm shop')
def serve(options, name): return spawn([BIN, 'archive', 'serve', *ARCHIVE.split(), *options.split()], name)
def points(): return [it['at'] for it in tw(f'archive list {ARCHIVE} --vm shop')]

cluster('ash'); tw('disk create db --size 4M --host ash --vm shop'); put('db', b'A' * MIB); tw(f'archive init {ARCHIVE}')
serve(f'{long} --every 6s --keep 90d', 'long')
assert until(lambda: points(), 30, .2); first = points()[0]
put('db', b'B' * MIB)
assert until(lambda: len(points()) >= 3, 40, .2); kept = points()
serve(f'{short} --every 2s --keep {"90d" if CONTROL else "4s"}', 'short'); time.sleep(12)

gone = [at for at in kept if at not in points()]
restored = say(f'archive restore {ARCHIVE} --vm shop --at {first} --as old')
note('alerts:', alerts(), 'errors:', [line for name in ('long', 'short') for line in log(name).splitlines() if 'ERROR' in line])
verdict(gone or restored.returncode or contents('old-db')[:MIB] != b'A' * MIB,
        f'{len(gone)} of the {len(kept)} points that were to be kept for 90 days are gone within a minute, and the restore of the first exits {restored.returncode}',
        'the points are kept')
