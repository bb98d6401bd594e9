"""A controller's key is revoked, and etcd's list of serial numbers does not keep it out.

    unlisted   It is revoked by name alone, so nobody knows its number. It can still write.
    member     It is also a member's key, and that member is not removed. The others go on sending it the registry."""
from etcd_rig import *

members = [Secured(name) for name in ('ash', 'birch', 'cedar')]; start_all()
if 'unlisted' in sys.argv:
    stolen = issue('controller', 'dogwood', f'{ROOT}/stolen', f'--address {NAME}')
    is_revoked = run('tls revoke --role controller --name dogwood --force').returncode == 0
    verdict(is_revoked and not until(lambda: not members[0].takes_writes_from(stolen), 10), 'the revoked key still writes to etcd', 'the key is refused, or its revocation was')
leader = tw('status')['leader']; lost, other = (member for member in members if f'{member.ip}:' not in leader)
tw(f'tls revoke --role controller --name {lost.name} --authority {CA}'); time.sleep(35)
assert until(lambda: sp.run(other.etcdctl(other.tls['controller'], 'put secret confidential'), env=ENV, capture_output=True, check=False).returncode == 0)
has_secret = until(lambda: sp.run(['grep', '-rq', 'confidential', f'{lost.dir}/etcd'], check=False).returncode == 0, 10)
verdict(has_secret, 'the revoked member is still sent what is written to the registry', 'the revoked member is sent nothing')
