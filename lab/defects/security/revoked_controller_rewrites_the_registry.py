"""A controller's key is stolen, and the operator revokes it. etcd should then refuse that key and close its open connection, without a cold start of
the registry. That must last even if the thief deletes the revocation. With `control`, the operator also gives each member the list from `tls crl`."""
from rigs.secured_etcd_rig import *

members = [Secured(name) for name in ('ash', 'birch', 'cedar')]; start_all(); create(members[0])
stolen = issue('controller', 'dogwood', f'{ROOT}/stolen', f'--address {NAME}'); assert members[0].takes_writes_from(stolen)
with open(f'{ROOT}/seen', 'w') as seen:
    for member in members: member.running['thief'] = sp.Popen(member.etcdctl(stolen, 'watch secret'), env=ENV, stdout=seen, stderr=sp.DEVNULL)
def tell(text): sh(' '.join(members[0].etcdctl(members[0].tls['controller'], text))); time.sleep(1)
time.sleep(2); tell('put secret before'); assert sh(f'grep -c before {ROOT}/seen') == '3\n'
before = generation(); tw(f'tls revoke --role controller --name dogwood --authority {CA}')
if CONTROL:
    tw(f'tls crl {CA} --out {ROOT}/list')
    for member in members: member.settings['CLIENT_CRL_FILE'] = f'{ROOT}/list'; member.kill('etcd'); time.sleep(3); member.start('etcd'); time.sleep(5)
else: time.sleep(3); tell('del tidewater/entries/revoked/controller:dogwood'); time.sleep(37)
tell('put secret after'); tw('disk create logs --size 1M')
faults = [f'{member.name} takes its writes' for member in members if member.takes_writes_from(stolen)]
faults += ['its connection is open'] * ('after' in sh(f'cat {ROOT}/seen')) + ['the registry has started cold'] * (generation() != before and not CONTROL)
verdict(faults, f'40 s after the revocation of a key, {", ".join(faults)}', 'etcd has shut the key out')
