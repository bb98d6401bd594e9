"""A controller's key is revoked, and etcd's list of serial numbers does not keep it out.

    unlisted   It is revoked by name alone, so nobody knows its number. It can still write. With `older`, version 11 has issued it.
    member     It is also a member's key, and that member is not removed. The others go on sending it the registry.
    down       Likewise, but its machine is down during the revocation, and the leader is new and has never seen it."""
from rigs.releases import version_11_binary
from rigs.secured_etcd_rig import *

members = [Secured(name) for name in ('ash', 'birch', 'cedar')]; start_all()
if 'unlisted' in sys.argv:
    stolen = issue('controller', 'dogwood', f'{ROOT}/stolen', f'--address {NAME}')
    if 'older' in sys.argv: sh(f'{version_11_binary()} tls issue {CA} --role controller --name dogwood --out {stolen}')
    assert members[0].takes_writes_from(stolen); tw('tls revoke --role controller --name dogwood --force')
    is_refused = until(lambda: not members[0].takes_writes_from(stolen) and members[0].takes_writes_from(members[0].tls['controller']), 10)
    verdict(not is_refused, 'the revoked key still writes to etcd', 'the key is refused')
leader = tw('status')['leader']; lost, other = (member for member in members if f'{member.ip}:' not in leader)
if 'down' in sys.argv:
    lost.kill(); rest = [member for member in members if member is not lost]
    for member in rest: member.kill('controller')
    for member in rest: member.start('controller')
    hosts_up(*rest)
tw(f'tls revoke --role controller --name {lost.name} --authority {CA}')
if 'down' in sys.argv: lost.start('etcd')
time.sleep(35)
assert until(lambda: sp.run(other.etcdctl(other.tls['controller'], 'put secret confidential'), env=ENV, capture_output=True, check=False).returncode == 0)
has_secret = until(lambda: sp.run(['grep', '-rq', 'confidential', f'{lost.dir}/etcd'], check=False).returncode == 0, 10)
verdict(has_secret, 'the revoked member is still sent what is written to the registry', 'the revoked member is sent nothing')
