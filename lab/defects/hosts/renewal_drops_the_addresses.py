"""A certificate that is renewed in place loses its addresses, and no guest can connect to its host (P121).

`certificate_expiry` and security.md say to issue into the same directory. Without `--address` that exits 0, and the new certificate names only loopback.
A controller's would lose the name that etcd requires. With `control`, the addresses are given again."""
import os, subprocess as sp, sys
import nbd; from rigs import tlsrig
from rigs.tlsrig import BIN, CA, IP, tw, verdict

tlsrig.start(names=('ash',)); tw('disk create db --size 4M --host ash')
tls = tlsrig.issue('guest', 'db'); tlsrig.guest('ash', 'db', tls).shutdown()
addresses = ['--address', IP] if 'control' in sys.argv else []
sp.run([BIN, *f'tls issue {CA} --role host --name ash --out {tlsrig.hosts_tls["ash"]}'.split(), *addresses], check=True, capture_output=True)
try: tlsrig.guest('ash', 'db', tls)
except nbd.Error as error: verdict(f'a guest cannot connect after the renewal: {error}', '')
verdict([], 'a guest connects')
