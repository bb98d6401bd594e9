"""A controller accepts `--alertmanager https://...`, and can never deliver an alert there.

Two Alertmanagers serve TLS for the right address. One has a certificate from the site's authority, which SSL_CERT_FILE names, and one from the cluster's own.
A host dies. Neither gets the alert, and no alert, metric or command says that paging is broken. The log says only "error sending request".
Right: one of them gets the alert, or the controller refuses such a URL as it starts, or raises an alert about it. The control uses http."""
from rigs.watch_rig import *

sh('openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=site -keyout site.key -out site.pem'); ENV['SSL_CERT_FILE'] = f'{ROOT}/site.pem'
SERVERS, scheme = {9095: ('ca/ca-cert.pem', 'ca/ca-key.pem'), 9096: ('site.pem', 'site.key')}, 'http' if IS_CONTROL else 'https'
for port, (authority, secret) in SERVERS.items():
    sh(f'openssl req -x509 -newkey rsa:2048 -nodes -CA {authority} -CAkey {secret} -subj /CN=alertmanager -addext basicConstraints=CA:FALSE '
       f'-addext extendedKeyUsage=serverAuth -addext subjectAltName=IP:127.0.0.1 -keyout {port}.key -out {port}.pem')
    json.dump({} if IS_CONTROL else {'tls_server_config': {'cert_file': f'{port}.pem', 'key_file': f'{port}.key'}}, open(f'{ROOT}/{port}.yml', 'w'))  # noqa: SIM115
    json.dump({'route': {'receiver': 'none'}, 'receivers': [{'name': 'none'}]}, open(f'{ROOT}/am{port}.yml', 'w'))  # noqa: SIM115
    spawn(f'prometheus-alertmanager --config.file am{port}.yml --storage.path am{port} --web.config.file {port}.yml --web.listen-address 127.0.0.1:{port} --cluster.listen-address=')
flags = ' '.join(f'--alertmanager {scheme}://127.0.0.1:{port}' for port in SERVERS)
trial = run(f'controller --tls tls-one --listen 127.0.0.1:7420 --store trial {flags}', 3)
if trial.returncode in (1, 2) and 'https' in trial.said: verdict(False, '', f'the controller refuses it: {trial.said}')
for name in ('ash', 'birch'): host(name)
control_plane(flags)
off('birch'); await_('the alert', alerts); time.sleep(25)
got = {port: len(json.loads(sh(f'curl -s --cacert {authority} {scheme}://127.0.0.1:{port}/api/v2/alerts').stdout)) for port, (authority, _) in SERVERS.items()}
say(sh('grep -a "cannot push" log | tail -2', False).said)
verdict(not any(got.values()) and alerts() == ['host_down/birch'], f'{alerts()} has fired for 25 s, neither Alertmanager has it, and nothing but the log says so', f'the Alertmanagers have {got}, and the alerts are {alerts()}')
