"""Any host's certificate can switch off the guard that keeps a rollout from rebooting a host which the control plane needs.

ash runs the only controller, so a rollout without --allow-controller-outage holds it back. Then the host mallory, which is not in
the rollout, reports a peer address on ash's machine. The controller's seat now has two candidates, and so counts as on no host.
ash's patcher should still get no turn. With `control`, mallory reports another address that nobody has.
"""
import sys

from rigs.hostile import *


class Elsewhere(Hostile):
    machine = '127.94.0.1'
    def report(self):
        return super().report() | {'registration': self.registration | {'peer_address': f'{self.machine}:7599', 'nbd_address': '127.94.0.1:7699'}}

start(names=('ash',))
mallory, rebooted = Elsewhere(), f'{ROOT}/rebooted'
spawn([BIN, 'patcher', '--name', 'ash', '--tls', hosts_tls['ash'], '--script', '/bin/true', '--reboot', f'touch {rebooted}', '--state', f'{ROOT}/patcher'], 'patcher')
time.sleep(3)
operator = rig.ENV['TIDEWATER_TLS']
status, rollout = api(operator, 'POST', '/v1/rollouts', {'hosts': ['ash'], 'options': {'expect_reboot': False}})
assert status == 200, rollout
def ash():
    host = api(operator, 'GET', f'/v1/rollouts/{rollout["id"]}')[1]['hosts'][0]
    return host['state'], host['blocked_by']
time.sleep(6)
print('before:', ash())
assert 'only controller' in str(ash()) and not os.path.exists(rebooted), log('patcher')
mallory.machine = '127.94.0.2' if 'control' in sys.argv else IP
is_rebooted = until(lambda: os.path.exists(rebooted), 12, 0.2)
print('after:', ash(), '- the last report got', mallory.last[0])
verdict(is_rebooted and "another host's report made the rollout reboot the only controller's host", 'ash was held back')
