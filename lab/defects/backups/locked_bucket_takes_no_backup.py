"""The bucket has Object Lock with a default retention. S3 then takes a write only if it has Content-MD5 or one of the x-amz-checksum headers. Tidewater sends neither,
so it cannot use such a bucket, and archives.md names neither that limit nor the variable that lifts it.

archives.md: an archive keeps backups in S3. With `control`, AWS_CHECKSUM_ALGORITHM is set."""
from rigs.bucket_rig import *

ash = Host('ash'); start(); s3 = S3(); tw('disk create db --size 8M'); put(ash, 'db', os.urandom(MIB)); place = f's3://vault/prod --key {ROOT}/key'
if IS_CONTROL: ENV['AWS_CHECKSUM_ALGORITHM'] = 'sha256'
def instead(verb, name, headers):
    if verb == 'PUT' and not any(it.lower().startswith(('content-md5', 'x-amz-checksum-')) for it in headers): return 400, error('InvalidRequest', 'A write to a locked bucket needs a checksum.')
s3.instead = instead
failed = next((it for it in (f'init {place}', f'push {place} db', f'verify {place}') if tell(f'archive {it}').returncode), '')
verdict(failed, f'`archive {failed.split(" ")[0]}` fails on a bucket with Object Lock', 'the locked bucket has a sound point')
