"""Two clusters back up to one archive, and each has a disk `db`. Nothing refuses that or warns of it, and an archive is meant to serve any cluster.

Both disks go into one series, whose newest point wins. So `archive restore db` in the first cluster exits 0, and serves the other cluster's data
under the name and the serial number of its own lost disk. `archive list` shows nothing that tells the two apart (P260, P5).
With `serve`, each cluster runs the service, and the second has the shorter period. The first then takes the other's points for its own, and never
backs its disk up, and logs nothing. With `later`, the other disk is made after the first's last backup. With `control`, the other cluster's disk has another name."""
from rigs.oncall_rig import *

ARCHIVE, THERE, other = f'file://{ROOT}/archive --key {ROOT}/key', f'--controller {IP}:7401', 'db2' if CONTROL else 'db'
cluster('ash'); controller(number=1, store=f'{ROOT}/other'); ext4('birch'); agent('birch', '--reserve', '8M', *THERE.split())
assert until(lambda: any(it['up'] for it in tw(f'host list {THERE}')), 30, .2)
own = tw('disk create db --size 4M --host ash')['id']; put('db', b'A' * 4 * MIB)
def make_other(): tw(f'disk create {other} --size 4M --host birch {THERE}'); h = conn('birch', other); h.pwrite(b'B' * 4 * MIB, 0); h.flush(); h.shutdown()
if 'later' not in sys.argv: make_other()
tw(f'archive init {ARCHIVE}')

if 'serve' in sys.argv:
    def serve(options, name): return spawn([BIN, 'archive', 'serve', *ARCHIVE.split(), '--all', '--keep', '30d', *options.split()], name)
    serve(f'--every 2s {THERE}', 'there'); assert until(lambda: tw(f'archive list {ARCHIVE}'), 20, .2)
    serve('--every 10s', 'here'); time.sleep(35)
    count = sum(it['id'] == own for it in tw(f'archive list {ARCHIVE}'))
    note('its log:', log('here')); note('alerts:', alerts())
    verdict(not count, 'after three and a half periods, the service has made no point of its disk, and has logged no reason', f'the disk has {count} points')

assert say(f'archive push {ARCHIVE} db').returncode == 0
if 'later' in sys.argv: make_other()
say(f'archive push {ARCHIVE} {other} {THERE}'); say(f'archive list {ARCHIVE}')
tw('disk delete db'); restored = say(f'archive restore {ARCHIVE} db')
if restored.returncode:
    first = min(it['at'] for it in tw(f'archive list {ARCHIVE}')); assert f'--at {first}' in restored.stdout
    restored = say(f'archive restore {ARCHIVE} db --at {first}'); assert restored.returncode == 0
verdict(restored.returncode == 0 and contents('db') != b'A' * 4 * MIB, 'the restore exits 0, and the disk has the data of the other cluster', 'no other data is served')
