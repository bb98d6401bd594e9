"""An operator follows "A lost controller" in security.md: revokes its certificate, and then restores the registry as registry.md says.
Step 1 moves etcd's data away, and the guard's list of revoked certificates with it. So the new etcd takes that key's writes, from step 2
until the controllers have been started and the hosts have given the revocation back. With `control`, the operator also gives each
member the list from `tls crl`, which the documents ask only of an etcd without the guard."""
from rigs.secured_etcd_rig import *

members = [Secured(name) for name in ('ash', 'birch', 'cedar')]; start_all(); create(members[0])
lost = issue('controller', 'dogwood', f'{ROOT}/lost', f'--address {NAME}')
def admitting(): return [member.name for member in members if member.takes_writes_from(lost)]
tw(f'registry backup {ROOT}/registry.json'); tw(f'tls revoke --role controller --name dogwood --authority {CA}'); tw(f'tls crl {CA} --out {ROOT}/list')
assert until(lambda: not admitting(), 10)

for member in members:
    member.kill('controller', 'etcd'); time.sleep(.3); os.rename(f'{member.dir}/etcd', f'{member.dir}/lost'); member.settings['INITIAL_CLUSTER_TOKEN'] = 'restored'
    if CONTROL: member.settings['CLIENT_CRL_FILE'] = f'{ROOT}/list'
for member in members: member.start('etcd')
own = members[0].tls['controller']; assert until(lambda: all(member.takes_writes_from(own) for member in members))
tw(f'registry restore {ROOT}/registry.json --tls {own} --store etcd://{addresses("etcd", 2379)}'); time.sleep(3)
open_to_it = admitting()
verdict(open_to_it, f'the revoked key can write to the restored registry on {open_to_it}', 'the restored registry refuses the revoked key')
