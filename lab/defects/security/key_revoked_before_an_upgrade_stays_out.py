"""The previous release revokes a controller's key, and the name gets a new one. The cluster is then upgraded, one daemon at a time and etcd's guards too.
It must take a change after each step without a cold start, keep the old key out and the new one in, and then shut out a key that nobody has a record of."""
from rigs.secured_etcd_rig import *

PREVIOUS = os.path.abspath(os.environ['TIDEWATER_PREVIOUS_BINARY'])
def issue_before(out): sh(f'{PREVIOUS} tls issue {CA} --role controller --name dogwood --out {out}'); return out
Secured.binary = PREVIOUS; members = [Secured(name) for name in ('ash', 'birch', 'cedar')]; start_all(); create(members[0])
def admitting(tls): return [member.name for member in members if member.takes_writes_from(tls)]
stolen = issue_before(f'{ROOT}/stolen'); sh(f'{PREVIOUS} tls revoke --role controller --name dogwood --authority {CA}'); renewed = issue_before(f'{ROOT}/renewed')
assert until(lambda: all('etcd restarts' in member.log('etcd') for member in members) and len(admitting(renewed)) == 3, 90); time.sleep(3)
before, faults, Secured.binary = generation(), [], BIN
for role in 'controller', 'agent', 'etcd':
    for member in members:
        member.running[role].terminate(); member.running[role].wait(30); member.start(role)
        assert until(lambda: len(admitting(renewed)) == 3, 60); time.sleep(3)
        tw(f'disk create {role}-{member.name} --size 1M --host {member.name}')
        faults += [f'{name} admits the revoked key' for name in admitting(stolen)]
tw('upgrade finish'); faults += ['the registry has started cold'] * (generation() != before)
faults += ['the new key is refused'] * (run(f'status --tls {renewed}').returncode != 0) + ['the old key is accepted'] * (run(f'status --tls {stolen}').returncode == 0)
unlisted = issue('controller', 'elm', f'{ROOT}/unlisted'); tw('tls revoke --role controller --name elm --force')
faults += ['a key with no record still writes'] * (not until(lambda: not admitting(unlisted), 10))
verdict(faults, ', '.join(faults), 'the key has stayed out')
