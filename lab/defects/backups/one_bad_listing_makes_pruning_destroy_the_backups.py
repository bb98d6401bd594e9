"""A disk has one full point and two small ones. During `archive prune`, the store answers one listing with the status 200 and an error as its body.
That is taken for an empty listing. The pruning exits 0, and has deleted the data of the newest point. Each of its listings takes its turn at being the bad one.

P262: pruning deletes nothing that a kept point needs. With `control`, the same error comes with the status 500."""
from rigs.bucket_rig import *

ash = Host('ash'); start(); s3 = S3(); place = new_archive('s3://vault/prod'); tw('disk create db --size 16M')
data = os.urandom(8 * MIB); put(ash, 'db', data); tw(f'archive push {place} db')
for day in (1, 2): data = bytes([day]) * 4096 + data[4096:]; put(ash, 'db', data[:4096]); tw(f'archive push {place} db')
time.sleep(2); sound, lost = dict(s3.objects), []
for turn in range(1, 6):
    s3.objects, seen = dict(sound), []
    def instead(verb, *_):
        if verb == 'LIST' and (seen.append(1) or len(seen) == turn): return 500 if IS_CONTROL else 200, error('InternalError', 'Try again.')  # noqa: B023
    s3.instead = instead; pruned = tell(f'archive prune {place} --keep 1s'); s3.mend()
    if tell(f'archive restore {place} db --as db{turn}').returncode or get(ash, f'db{turn}', len(data)) != data: lost.append(f'listing {turn}, exit {pruned.returncode}')
verdict(lost, f'after one bad listing, the pruning leaves no point that can be restored ({"; ".join(lost)})', 'the newest point is always restored')
