"""A controller's key is revoked, so the members of etcd restart in turn. The first takes 12 s to start again.
The next must wait for it, or the registry loses its quorum and starts cold."""
import time

from rigs import secured_etcd_rig as rig


class Slow(rig.Secured):
    def command(self, role):
        command = super().command(role)
        return command[:-1] + ['sh', '-c', f'[ ! -e {rig.ROOT}/slow ] || sleep 12; exec etcd'] if role == 'etcd' else command


members = [Slow('ash'), rig.Secured('birch'), rig.Secured('cedar')]
rig.start_all()
rig.create(members[0])
rig.issue('controller', 'dogwood', f'{rig.ROOT}/stolen', f'--address {rig.NAME}')
rig.sh(f'touch {rig.ROOT}/slow')
before = rig.generation()
rig.tw(f'tls revoke --role controller --name dogwood --authority {rig.CA}')
end = time.time() + 120
while any(member.log('etcd').count('serving client requests on') < 2 for member in members):
    assert time.time() < end, 'not every member has restarted'
    time.sleep(0.5)
rig.tw('disk create logs --size 1M')
rig.verdict(rig.generation() != before, 'the registry has started cold', 'the members have restarted one after another')
