"""The last release has a registry in an etcd whose port for peers has no TLS. The new controller must raise an alert until it has TLS.

    (nothing)   the member's URL has a host name, so its scheme is ignored and no alert is raised
    mended      it is restarted with TLS before `etcdctl member update`, and the alert then stays although all is mended
    control     its URL has an address, and the update comes before the restart
"""
from rigs.fleet_rig import *
from rigs.releases import previous_binary

IP, NAME, IS_MENDED = '10.7.0.1', 'controllers.tidewater.internal', 'mended' in sys.argv
del ENV['TIDEWATER_INSECURE']; ENV['TIDEWATER_TLS'] = f'{ROOT}/olga'; mount('etcd', '-t tmpfs -o size=400M none')
sh(f'''set -e; ip address add {IP}/32 dev lo; echo {IP} ash >hosts; mount --bind hosts /etc/hosts; {BIN} tls init ca
    {BIN} tls issue ca --role operator --name olga --out olga
    {BIN} tls issue ca --role controller --name ash --out ash --address {IP} --address 127.0.0.1''')
def files(side): return f'--{side}cert-file ash/client-cert.pem --{side}key-file ash/client-key.pem --{side}trusted-ca-file ash/ca-cert.pem --{side}client-cert-auth'
def start_etcd(scheme, peer):
    url, tls = f'{scheme}://{peer}:2380', f'{files("peer-")} --peer-cert-allowed-hostname {NAME}' if scheme == 'https' else ''
    lines['etcd'] = (f'etcd --name ash --data-dir etcd/ash --listen-peer-urls {scheme}://{IP}:2380 --initial-advertise-peer-urls {url} --initial-cluster ash={url} {tls} '
                     f'--listen-client-urls https://{IP}:2379 --advertise-client-urls https://{IP}:2379 --enable-grpc-gateway=false {files("")} --client-cert-allowed-hostname {NAME}')
    power_on('etcd')
def control_with(binary, store=f'etcd://{IP}:2379'):
    lines['controller'] = f'{binary} controller --listen 127.0.0.1:7400 --store {store} --tls ash'
    power_on('controller'); await_('the controller', lambda: run('host list', 5).returncode == 0)
def update():
    etcdctl = f'ETCDCTL_API=3 etcdctl --endpoints https://{IP}:2379 --cacert ash/ca-cert.pem --cert ash/client-cert.pem --key ash/client-key.pem'
    sh(f'{etcdctl} member update $({etcdctl} member list | cut -d, -f1) --peer-urls=https://{IP}:2380')
def is_told(): return 'rewrite the registry' in run('alerts').said

start_etcd('http', IP if IS_CONTROL or IS_MENDED else 'ash')
# No controller begins a registry there, so the last release's comes from a backup.
OLD = os.path.abspath(previous_binary()); control_with(OLD, 'store'); sh(f'{OLD} registry backup old.json'); power_off('controller', True)
await_('the restore', lambda: not sh(f'{OLD} registry restore old.json --store etcd://{IP}:2379 --tls ash', False).returncode); control_with(BIN)
if not until(is_told, 15): verdict(True, f'a plain port for peers raises no alert, and `upgrade finish` exits {run("upgrade finish").returncode}')
if not IS_MENDED: update()
power_off('etcd', True); start_etcd('https', IP); time.sleep(12)
if IS_MENDED: update()
until(lambda: not is_told(), 15)
verdict(run('upgrade finish').returncode != 0, 'the port has TLS, and the finish is still refused', 'the alert lasted until the port had TLS')
