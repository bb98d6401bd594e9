"""In the middle of a push, the store asks its clients to slow down for 30 s, with the status 503. The push gives up after a few seconds, and the next one sends everything again.

crates/archive says that throttled requests are tried again, and a push outlasts a silent agent for 60 s. With `control`, the throttling lasts for 0.3 s."""
from rigs.bucket_rig import *

ash = Host('ash'); start(); s3 = S3(); place = new_archive('s3://vault/prod'); tw('disk create db --size 128M'); put(ash, 'db', os.urandom(128 * MIB))
began, refused = [], []
def instead(verb, name, _):
    if not began and sum(map(len, s3.objects.copy().values())) > 32 * MIB: began.append(time.time())
    if began and time.time() < began[0] + (0.3 if IS_CONTROL else 30): refused.append((verb, time.time() - began[0])); return 503, error('SlowDown', 'Too many requests.')
s3.instead = instead; done = tell(f'archive push {place} db', 150); assert refused, 'nothing was throttled'
last = max(at for verb, at in refused if verb == 'PUT')
verdict(done.returncode, f'the push exits {done.returncode}, and has tried its last write {last:.1f} s into the throttling', 'the push has waited, and made its point')
