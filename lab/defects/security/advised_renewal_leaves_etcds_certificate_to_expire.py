"""`init` gives etcd a copy of the controller's certificate. A year later `certificate_expiry` says "Renew it in place with `tidewater tls issue`".
The operator does so, and the alert ends. Nothing watches etcd's copy, which expires. The controller's next start then cannot reach the registry.
All of a cluster's members were set up within an hour of each other, so all expire together.

It would be right for an alert to fire until etcd's copy is renewed too, for the alert to give the runbook's `join`, or for etcd to need no copy.
With `control`, etcd's copy is renewed too.

The machine is a mount namespace in which `systemctl` does nothing. etcd runs with the file that `init` wrote, but as the only member.
In place of a year's wait, the certificate is issued again for 40 s, and copied as `init` copies it."""
from rigs.oncall_rig import *

del ENV['TIDEWATER_INSECURE'], ENV['TIDEWATER_CONTROLLER']; ENV['PATH'] = f'{ROOT}/bin:{os.environ["PATH"]}'
sh(f'''set -e; mkdir {ROOT}/bin {ROOT}/etc {ROOT}/overlay; ln -s /bin/true {ROOT}/bin/systemctl
    mount -t overlay -o lowerdir=/etc,upperdir={ROOT}/etc,workdir={ROOT}/overlay none /etc; mount -t tmpfs none /var/lib; mkdir -p /var/lib/tidewater /etc/tidewater
    for user in tidewater tidewater-controller tidewater-authority etcd; do id $user >/dev/null 2>&1 || useradd --system --no-log-init --user-group $user; done
    cp deploy/debian/*.conf /etc/tidewater''')
tw('init ash=127.0.0.1 birch=127.0.0.2 cedar=127.0.0.3 --rack north')
sh('cmp /etc/tidewater/controller/client-cert.pem /etc/etcd/tidewater/client-cert.pem')
ENV.update(TIDEWATER_CONTROLLER='127.0.0.1:7400', TIDEWATER_TLS='/etc/tidewater/operator')
ISSUE = 'tls issue /var/lib/tidewater-authority --role controller --name ash --out /etc/tidewater/controller'
def copy_for_etcd(): sh('cp -L /etc/tidewater/controller/*.pem /etc/etcd/tidewater/')
tw(f'{ISSUE} --valid-for 40s'); copy_for_etcd(); expiry = time.time() + 40
settings = [line.strip() for line in open('/etc/default/etcd') if line.startswith('ETCD_')]  # noqa: SIM115
spawn(['env', *settings, 'ETCD_INITIAL_CLUSTER=ash=https://127.0.0.1:2380', 'etcd'], 'etcd')
def start_controller(): return spawn([BIN, 'controller', '--listen', '127.0.0.1:7400', '--store', 'etcd://127.0.0.1:2379', '--tls', '/etc/tidewater/controller'], 'ctl')
process = start_controller()
assert until(lambda: any(kind == 'certificate_expiry' for kind, _, _ in alerts()), 25, .5)
if 'join' in say('alerts').stdout: verdict(False, '', 'the alert gives the command that renews every certificate')
say(ISSUE)
if CONTROL: copy_for_etcd()
if not until(lambda: not alerts(), expiry - time.time(), .5): verdict(False, '', 'an alert fires until the expiry')
time.sleep(expiry + 10 - time.time()); say('alerts')
note('the controller restarts'); process.terminate(); process.wait(); start_controller(); time.sleep(5)
status = say('status', 150)
verdict(status.returncode != 0, f'no alert fired, and the controller now says: {log("ctl").splitlines()[-1][:300]}', 'the controller reaches the registry')
