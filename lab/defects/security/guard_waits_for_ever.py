"""`etcd-guard` holds a member back for good. With `firewall`, all three machines lose power, and their firewalls drop the kernel's refusals of
connections. With `replaced`, both other members were replaced by ones at other addresses while this one was off. With `control`, neither happens."""
from rigs.secured_etcd_rig import *

ash, *others = members = [Secured(name, 'etcd') for name in ('ash', 'birch', 'cedar')]; tls = ash.tls['controller']
def ask(member, line): return until(lambda: sp.run(member.etcdctl(tls, line), env=ENV, capture_output=True, check=False).returncode == 0, 40)
def boot(member):
    member.settings.update(STRICT_RECONFIG_CHECK='false', INITIAL_CLUSTER=','.join(f'{m.name}=https://{m.ip}:2380' for m in having('etcd'))); member.start()
for member in members: boot(member)
assert all(ask(member, 'put probe 1') for member in members); time.sleep(3); ash.kill()
if 'replaced' in sys.argv:
    for old, name in zip(others, ('dogwood', 'elm')):
        new = Secured(name, 'etcd'); assert ask(old, f'member add {name} --peer-urls https://{new.ip}:2380')
        new.settings['INITIAL_CLUSTER_STATE'] = 'existing'; boot(new); assert ask(new, 'put probe 1')
        listed = sh(' '.join(new.etcdctl(tls, 'member list'))).splitlines()
        assert ask(new, 'member remove ' + next(line for line in listed if old.name in line).split(',')[0])
        old.kill(); old.roles = []; sh(f'ip -n {old.name} link set eth0 down'); assert ask(new, 'put probe 1')
else:
    for member in others: member.kill()
    for member in members * ('firewall' in sys.argv):
        sh(f"ip netns exec {member.name} nft 'add table ip quiet; add chain ip quiet out {{ type filter hook output priority 0; }}; add rule ip quiet out tcp flags rst drop'")
    time.sleep(1)
    for member in others: member.start()
ash.start()
verdict(not ask(ash, 'put probe 2'), "ash's member is still held back after 40 s", "ash's member has started")
