"""A stolen operator's certificate is revoked by its name, and still deletes a disk.

With `skew`, its issuer's clock was half an hour ahead, and `tls revoke` is not given the authority's directory. With `lost`, the registry is lost
with no backup, and only the agents know of the revocation. With `control`, neither happens.
With `skew unseen`, the certificate is first used after its revocation. With `listed` too, the command is given an authority that
has no record of that certificate. A new certificate must work: at once if the authority was given, and otherwise once it has been admitted."""
import sys

from rigs.tlsrig import *

start(); tw('disk create db --size 16M --host ash'); stolen = issue('operator', 'mallory')
if 'skew' in sys.argv: postdate(stolen, 'operator', 'mallory')
assert 'unseen' in sys.argv or api(stolen, 'GET', '/v1/disks/db')[0] == 200
tw('tls revoke --role operator --name mallory ' + (f'--authority {CA}' if 'listed' in sys.argv else '--force')); time.sleep(2)
if 'lost' in sys.argv:
    controllers['one']['p'].kill(); controllers['one']['p'].wait(); controller('one', f'{ROOT}/empty')
deleted = until(lambda: api(stolen, 'DELETE', '/v1/disks/db')[0] == 200, 15, 0.05)
assert deleted or tw('disk show db')['serving']
sp.run(['cp', '-a', stolen, f'{ROOT}/old'], check=True); new = issue('operator', 'mallory')
if 'listed' not in sys.argv: tw(f'tls admit {new}', check=False)
assert api(new, 'GET', '/v1/status')[0] == 200, 'a new certificate of that name is refused'
deleted = deleted or api(f'{ROOT}/old', 'DELETE', '/v1/disks/db')[0] == 200
verdict(deleted and 'a revoked certificate has deleted a disk', 'the certificate stays revoked')
