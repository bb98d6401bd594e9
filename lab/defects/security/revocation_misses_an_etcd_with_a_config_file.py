"""A member of etcd is restarted under its guard with `--config-file`. etcd then ignores every other flag and variable, and so the revocation list that
the guard gives it. A controller's key is revoked, the guard restarts etcd to shut that key out, and the key still writes.
The key must be refused, or the guard must refuse to run such a member. With `control`, the member has no such file."""
from rigs.secured_etcd_rig import *

ash = Secured('ash'); start_all(); tls, url = ash.tls['etcd'], f'https://{ash.ip}'
retired = issue('controller', 'retired', f'{ROOT}/retired'); assert ash.takes_writes_from(retired)
files = {'cert-file': f'{tls}/client-cert.pem', 'key-file': f'{tls}/client-key.pem', 'trusted-ca-file': f'{tls}/ca-cert.pem', 'client-cert-auth': True, 'allowed-hostname': [NAME]}
with open(f'{ROOT}/etcd.yml', 'w') as file:
    json.dump({'name': 'ash', 'data-dir': f'{ash.dir}/etcd', 'initial-cluster': f'ash={url}:2380', 'listen-client-urls': f'{url}:2379', 'advertise-client-urls': f'{url}:2379',
               'listen-peer-urls': f'{url}:2380', 'initial-advertise-peer-urls': f'{url}:2380', 'client-transport-security': files, 'peer-transport-security': files}, file)
ash.running['etcd'].terminate(); ash.running['etcd'].wait(30)
if not CONTROL: ash.command = lambda role: [*Secured.command(ash, role), '--config-file', f'{ROOT}/etcd.yml']
ash.start('etcd'); guard = ash.running['etcd']
assert until(lambda: guard.poll() is not None or ash.takes_writes_from(retired), 30)
if guard.poll() is not None: verdict(CONTROL or 'configuration file' not in ash.log('etcd'), 'the guard has ended', 'such a member is refused')
assert until(lambda: run(f'tls revoke --role controller --name retired --authority {CA}').returncode == 0, 30)
assert until(lambda: 'etcd restarts' in ash.log('etcd'), 30); time.sleep(3)
assert until(lambda: ash.takes_writes_from(ash.tls['controller']), 30)
verdict(ash.takes_writes_from(retired), 'the revoked key still writes to etcd', 'the revoked key is refused')
