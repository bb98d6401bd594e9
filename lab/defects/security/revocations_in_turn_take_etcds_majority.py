"""security.md says that the certificates which etcd needs for its majority cannot be revoked. But each revocation counts only the members
that it covers itself. An operator revokes two controllers in turn, both commands exit 0, and the registry stops.
With `down`, one machine is down instead, and only one is revoked. With `control`, all are up and only one is revoked."""
from rigs.secured_etcd_rig import *

members = [Secured(name) for name in ('ash', 'birch', 'cedar')]; start_all(); create(members[0])
leader = tw('status')['leader']; first, second = (member for member in members if f'{member.ip}:' not in leader)
def revoke(member):
    done = run(f'tls revoke --role controller --name {member.name} --authority {CA}'); print('revoking', member.name, 'exits', done.returncode, done.stderr.strip()); return done.returncode
if 'down' in sys.argv: first.kill(); time.sleep(8)
elif not CONTROL: assert revoke(first) == 0
code = revoke(second); time.sleep(35)
change = run(f'host cordon {second.name}'); print(change.stderr.strip())
verdict(code == 0 and change.returncode != 0, f'the revocation was accepted, etcd has no majority, and `host cordon` exits {change.returncode}', 'the registry works')
