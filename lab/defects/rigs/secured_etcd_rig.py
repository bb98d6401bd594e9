"""Machines under TLS, each in a network namespace of its own. Their members of etcd run under `etcd-guard`, with the settings of `init`."""
import sys

from rigs.sites import *

CONTROL = 'control' in sys.argv
CA, NAME = f'{ROOT}/ca', 'controllers.tidewater.internal'
def issue(role, name, out, flags=''): sh(f'env -u TIDEWATER_CONTROLLER {BIN} tls issue {CA} --role {role} --name {name} --out {out} {flags}'); return out
del ENV['TIDEWATER_INSECURE']; sh(f'{BIN} tls init {CA}'); ENV['TIDEWATER_TLS'] = issue('operator', 'olga', f'{ROOT}/olga')

class Secured(Machine):
    binary = BIN
    def __init__(self, name, roles='etcd controller agent'):
        super().__init__(name, roles)
        self.tls = {'agent': issue('host', name, f'{ROOT}/{name}-host', f'--address {self.ip}'), 'etcd': f'{ROOT}/{name}-member',
                    'controller': issue('controller', name, f'{ROOT}/{name}-controller', f'--address {self.ip} --address {NAME}')}
        shutil.copytree(self.tls['controller'], self.tls['etcd'])
        self.settings = {'CLIENT_CERT_ALLOWED_HOSTNAME': NAME, 'PEER_CERT_ALLOWED_HOSTNAME': NAME}
    def command(self, role):
        tls, url = self.tls[role], f'https://{self.ip}'
        if role != 'etcd': return [self.binary, *super().command(role)[1:], '--tls', tls]
        files = {'CERT_FILE': f'{tls}/client-cert.pem', 'KEY_FILE': f'{tls}/client-key.pem', 'TRUSTED_CA_FILE': f'{tls}/ca-cert.pem', 'CLIENT_CERT_AUTH': 'true'}
        settings = {'NAME': self.name, 'DATA_DIR': f'{self.dir}/etcd', 'INITIAL_CLUSTER': ','.join(f'{m.name}=https://{m.ip}:2380' for m in having('etcd')),
                    'LISTEN_CLIENT_URLS': f'{url}:2379', 'ADVERTISE_CLIENT_URLS': f'{url}:2379', 'LISTEN_PEER_URLS': f'{url}:2380',
                    'INITIAL_ADVERTISE_PEER_URLS': f'{url}:2380', 'ENABLE_GRPC_GATEWAY': 'false', **files, **{f'PEER_{k}': v for k, v in files.items()}, **self.settings}
        return ['env', '-u', 'TIDEWATER_CONTROLLER', *(f'ETCD_{k}={v}' for k, v in settings.items()), self.binary, 'etcd-guard', '--tls', tls, '--', 'setpriv', '--pdeathsig', 'KILL', 'etcd']
    def etcdctl(self, tls, line):
        return f'etcdctl --endpoints https://{self.ip}:2379 --command-timeout 3s --cacert {tls}/ca-cert.pem --cert {tls}/client-cert.pem --key {tls}/client-key.pem {line}'.split()
    def takes_writes_from(self, tls): return sp.run(self.etcdctl(tls, 'put probe 1'), env=ENV, capture_output=True, check=False).returncode == 0

def create(owner): tw(f'disk create db --size 16M --host {owner.name}')
def generation():
    tls = ENV['TIDEWATER_TLS']
    return json.loads(sh(f"curl -sf --retry 5 --noproxy '*' --cacert {tls}/ca-cert.pem --cert {tls}/client-cert.pem --key {tls}/client-key.pem "
                         f"https://{having('controller')[0].ip}:7400/v1/registry/mark"))['generation']
