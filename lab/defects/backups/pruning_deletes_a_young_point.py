"""The store is slow to take the last marker of one push, so a second push takes over and ends. A pruning with `--keep 30d` then lists the archive.
The first push ends with exit 0, and `archive list` shows its point. The pruning goes on from its old listing, and deletes that point.
A pruning lists once for all disks, so in a large archive its listing is minutes old. Here one of its requests is held instead.

P262: pruning deletes nothing that a kept point needs. With `control`, the pruning begins after the first push has ended."""
from rigs.archive_rig import *

ash = Host('ash'); start(); s3 = S3(); place = new_archive(url='s3://vault/prod'); tw('disk create db --size 8M'); put(ash, 'db', b'one.' * 1024)
def points(): return [it['at'] for it in tw(f'archive list {place}')]
def hold_once(method, part):
    held, released = threading.Event(), threading.Event()
    s3.before = lambda their_method, name: their_method == method and part in name and not held.is_set() and (held.set() or released.wait())
    return held, released
held, release_push = hold_once('PUT', '.done')
first = sp.Popen([BIN, *f'archive push {place} db --json'.split()], env=ENV, stdout=sp.PIPE, text=True); rig.procs.append(first); assert held.wait(20)
put(ash, 'db', b'two.' * 1024); say('the second push:', run(f'archive push {place} db').returncode)
held, release_pruning = hold_once('GET', '.point')
if not IS_CONTROL: pruning = begin(f'archive prune {place} --keep 30d'); held.wait(10)
else: held.set()
release_push.set(); out = first.communicate(timeout=60)[0]; say('the first push:', first.returncode, points())
if IS_CONTROL: pruning = begin(f'archive prune {place} --keep 30d')
release_pruning.set(); say('the pruning:', pruning.wait(60), log('command').strip(), points())
verdict(first.returncode == 0 and json.loads(out)['points'][0]['at'] not in points(), 'a point whose push has exited 0 is deleted within a minute, under --keep 30d', 'no confirmed point is lost')
