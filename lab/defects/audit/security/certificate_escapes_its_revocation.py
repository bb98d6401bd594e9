"""A stolen operator's certificate is revoked by its name, and still deletes a disk.

With `skew`, its issuer's clock was half an hour ahead, and `tls revoke` is not given the authority's directory. With `lost`, the registry is lost
with no backup, and only the agents know of the revocation. With `control`, neither happens.
With `skew unseen`, the certificate is first used after its revocation."""
import sys

sys.path.insert(0, 'lab/defects/security')
from tlsrig import *

start(); tw('disk create db --size 16M --host ash'); stolen = issue('operator', 'mallory')
if 'skew' in sys.argv:
    issued_at = time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime(time.time() + 1800))
    sp.run(f'openssl req -x509 -newkey rsa:2048 -nodes -CA {CA}/ca-cert.pem -CAkey {CA}/ca-key.pem -subj /OU=operator/CN=mallory/description={issued_at} '
           f'-addext basicConstraints=CA:FALSE -keyout {stolen}/client-key.pem -out {stolen}/client-cert.pem', shell=True, check=True, capture_output=True)
assert 'unseen' in sys.argv or api(stolen, 'GET', '/v1/disks/db')[0] == 200
tw('tls revoke --role operator --name mallory --force'); time.sleep(2)
if 'lost' in sys.argv:
    controllers['one']['p'].kill(); controllers['one']['p'].wait(); controller('one', f'{ROOT}/empty')
deleted = until(lambda: api(stolen, 'DELETE', '/v1/disks/db')[0] == 200, 15, 0.05)
assert deleted or tw('disk show db')['serving']
assert api(issue('operator', 'mallory'), 'GET', '/v1/status')[0] == 200, 'a new certificate of that name is refused'
verdict(deleted and 'a revoked certificate has deleted a disk', 'the certificate stays revoked')
