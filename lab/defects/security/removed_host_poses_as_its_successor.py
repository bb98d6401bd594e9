"""A host is removed, and a new machine joins under its name with a new certificate. The old machine's certificates must not pass for the new one's.

    restarted   The controller restarts between the removal and the joining.

In the others nothing may be revoked, because the old certificates are still in rightful use.

    returned    The removed machine itself returns.
    renewed     Likewise, and its agent has a new certificate, but its libvirt service has not.
    copied      The new machine is given the old one's certificate.

With `replaced`, the new machine takes the name without a removal."""
from rigs.tlsrig import *


def kept(tls, name): sp.run(['cp', '-a', tls, f'{ROOT}/{name}'], check=True); return f'{ROOT}/{name}'
def stop(daemon): daemon['p'].kill(); daemon['p'].wait()
def mode(*names): return any(name in sys.argv for name in names)
def passes_for_ash(tls): return api(tls, 'GET', '/v1/agents/ash/peers')[0] == 200

issue('libvirt', 'ash'); start(); old = kept(hosts_tls['ash'], 'old')
assert until(lambda: os.path.exists(f'{ROOT}/ash/standing.json')) and passes_for_ash(old)
stop(agents['ash']); assert until(lambda: 'ash' not in up())
if not mode('replaced'): tw('host remove ash')
if mode('restarted'): stop(controllers['one']); controller()
if not mode('returned', 'renewed'): sp.run(['rm', '-r', f'{ROOT}/ash'], check=True)
if not mode('returned', 'copied'): issue('host', 'ash', IP)
agent('ash'); assert until(lambda: 'ash' in up(), 30), 'the host cannot join'
tw('disk create db --size 16M --host ash'); h = guest('birch', 'follow/db', issue('guest', 'db')); h.pwrite(bytes(4096), 0); h.flush()
assert passes_for_ash(hosts_tls['ash'])
if mode('returned', 'renewed', 'copied'): verdict(items(tw('tls revoked')) and 'certificates that are in use have been revoked', 'nothing is revoked')
verdict(passes_for_ash(old) and "the old machine's certificate passes for its successor", 'the old certificate is refused')
