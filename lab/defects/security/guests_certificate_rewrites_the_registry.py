"""An etcd is set up by hand with `--client-cert-auth`, but without the host name that only controllers have. A guest's certificate can then
write to the registry, and nothing says so. No cluster should be begun on such an etcd.

With `peers`, only the members' port for each other lacks the name. With `upgraded`, the previous release has begun the cluster. That must go on
running, have no alert until its last agent is upgraded, and finish its upgrade only once etcd is closed. With `control`, etcd has both names.
With `peers plain`, that port has no TLS at all."""
from rigs.secured_etcd_rig import *

ash, birch = Secured('ash'), Secured('birch', 'agent'); closed = dict(ash.settings); guest = issue('guest', 'db', f'{ROOT}/guest')
if not CONTROL: del ash.settings['PEER_CERT_ALLOWED_HOSTNAME' if 'peers' in sys.argv else 'CLIENT_CERT_ALLOWED_HOSTNAME']
if 'plain' in sys.argv: ash.command = lambda role: [it.replace(f'https://{ash.ip}:2380', f'http://{ash.ip}:2380') for it in Secured.command(ash, role)]
if 'upgraded' not in sys.argv:
    ash.start(); birch.start()
    if until(lambda: ash.running['controller'].poll() is not None, 15):
        verdict(CONTROL or 'allowed-hostname' not in ash.log('controller'), ash.log('controller'), ash.log('controller').splitlines()[-1])
    hosts_up(ash, birch); create(birch)
    verdict('peers' in sys.argv or ash.takes_writes_from(guest), f'a cluster runs on an etcd that admits a guest, with the alerts {alerts()}', 'etcd refuses the guest')

from rigs.releases import previous_binary

opened, ash.settings = ash.settings, closed  # The last release begins no registry on an open etcd either.
ash.binary = birch.binary = previous_binary(); start_all(); create(birch)
ash.binary = birch.binary = BIN
for machine, role in (ash, 'controller'), (ash, 'agent'), (birch, 'agent'):
    time.sleep(3)
    if not until(lambda: not alerts(), 15): verdict(True, f'{alerts()} holds the upgrade up', '')
    machine.kill(role)
    if role == 'controller': ash.settings = opened; ash.kill('etcd'); time.sleep(1); ash.start('etcd')
    machine.start(role)
assert until(lambda: len({host['version'] for host in tw('upgrade status')['hosts']}) == 1)
is_told = until(lambda: 'registry_unhealthy' in alerts(), 15); finish = run('upgrade finish'); print(finish.stderr)
if not is_told or finish.returncode == 0: verdict(ash.takes_writes_from(guest), 'the upgrade was finished, or no alert fired, although etcd admits a guest', 'etcd refuses the guest')
tw('disk create logs --size 1M'); ash.settings = closed; ash.kill('etcd'); time.sleep(1); ash.start('etcd')
is_over = until(lambda: not alerts(), 40) and run('upgrade finish').returncode == 0
verdict(not is_over or ash.takes_writes_from(guest), f'after the advice there are the alerts {alerts()}', 'the upgrade was finished once etcd was closed')
