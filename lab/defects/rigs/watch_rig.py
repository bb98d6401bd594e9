"""A watched cluster in namespaces of its own: TLS, etcd, two controllers, agents, Prometheus with the shipped rules, and Alertmanager with a webhook."""

from rigs.cluster import *

# isort: split
import http.server
import ssl
import threading
import urllib.parse
import urllib.request

RULES = os.path.abspath('deploy/prometheus-rules.yml')
del ENV['TIDEWATER_INSECURE']
def issue(role, name, more=''): sh(f'{BIN} tls issue ca --role {role} --name {name} --out tls-{name} {more}' + (' --address 127.0.0.1' if role in ('host', 'controller') else ''))
sh(f'{BIN} tls init ca')
for role, name in [('operator', 'olga'), ('viewer', 'viewer'), ('controller', 'one'), ('controller', 'two'), ('controller', 'etcd')]: issue(role, name)
PORTS = {'one': 7400, 'two': 7410}
ENV.update(TIDEWATER_TLS=f'{ROOT}/tls-olga', TIDEWATER_CONTROLLER='127.0.0.1:7400,127.0.0.1:7410')
lines, procs, pages, T0 = {}, {}, [], time.monotonic()
def now(): return time.monotonic() - T0
def say(*what): print(f'[{now():6.1f}]', *what)
def on(name): procs[name] = spawn(lines[name])
def off(name, how=signal.SIGKILL): procs[name].send_signal(how); procs[name].wait()
def get(port, path, who='viewer'):
    context = ssl.create_default_context(cafile=f'{ROOT}/tls-{who}/ca-cert.pem'); context.load_cert_chain(f'{ROOT}/tls-{who}/client-cert.pem', f'{ROOT}/tls-{who}/client-key.pem')
    try: return urllib.request.urlopen(f'https://127.0.0.1:{port}{path}', context=context, timeout=3).read().decode()
    except OSError: return ''
def leader(): return next((name for name, port in PORTS.items() if '\ntidewater_controller_leader 1' in get(port, '/metrics')), None)
def change_leader(how=signal.SIGTERM):
    old = await_('a leader', leader); off(old, how); new = await_('a new leader', leader); on(old); say(f'{new} leads in place of {old}')
def host(name, options='', size='300M', rack=None, kind='tmpfs'):
    if kind != 'tmpfs': mount(f'{name}-drive', '-t tmpfs none'); sh(f'truncate -s {size} {name}-drive/image && mkfs.{kind} -q {"-m 0" if kind == "ext4" else ""} {name}-drive/image')
    issue('host', name); mount(name, f'-t tmpfs -o size={size} none' if kind == 'tmpfs' else f'-o loop {name}-drive/image'); hosts.append(name); n = len(hosts)
    lines[name] = (f'{BIN} agent --tls {ROOT}/tls-{name} --name {name} --rack {rack or "r" + name} --data {ROOT}/{name}/data --listen 127.0.0.1:{7500 + n} --nbd 127.0.0.1:{7600 + n} '
                   f'--metrics 127.0.0.1:{7700 + n} --nbd-socket {ROOT}/{name}.sock {options}')
    on(name)
def control_plane(options='--alertmanager http://127.0.0.1:9093'):
    mount('etcd', '-t tmpfs -o size=600M none')
    lines['etcd'] = (f'etcd --data-dir {ROOT}/etcd/data --listen-client-urls https://127.0.0.1:2379 --advertise-client-urls https://127.0.0.1:2379 --client-cert-auth --client-cert-allowed-hostname controllers.tidewater.internal '
                     '--trusted-ca-file tls-etcd/ca-cert.pem --cert-file tls-etcd/client-cert.pem --key-file tls-etcd/client-key.pem')
    on('etcd')
    for name, port in PORTS.items(): lines[name] = f'{BIN} controller --tls {ROOT}/tls-{name} --listen 127.0.0.1:{port} --store etcd://127.0.0.1:2379 {options}'; on(name)
    await_('the hosts', lambda: (it := run('host list --json')).returncode == 0 and sum(host['up'] for host in json.loads(it.stdout)) == len(hosts))
class Hook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        for it in json.loads(self.rfile.read(int(self.headers['Content-Length'])))['alerts']: pages.append((round(now(), 1), it['status'], it['labels']))
        self.send_response(200); self.end_headers()
    def log_message(self, *_): pass
def plain(url):
    try: return json.load(urllib.request.urlopen(url, timeout=3))
    except OSError: return None
def monitors():
    threading.Thread(target=http.server.HTTPServer(('127.0.0.1', 9099), Hook).serve_forever, daemon=True).start()
    json.dump({'route': {'receiver': 'hook', 'group_by': ['...'], 'group_wait': '1s', 'group_interval': '1s'}, 'receivers': [{'name': 'hook', 'webhook_configs': [{'url': 'http://127.0.0.1:9099/'}]}]}, open(f'{ROOT}/am.yml', 'w'))  # noqa: SIM115
    targets = [f'127.0.0.1:{port}' for port in (*PORTS.values(), *range(7701, 7701 + len(hosts)))]
    tls = {'ca_file': 'tls-viewer/ca-cert.pem', 'cert_file': 'tls-viewer/client-cert.pem', 'key_file': 'tls-viewer/client-key.pem'}
    json.dump({'global': {'scrape_interval': '5s'}, 'rule_files': [RULES], 'scrape_configs': [{'job_name': 'tidewater', 'scheme': 'https', 'tls_config': tls, 'static_configs': [{'targets': targets}]}]}, open(f'{ROOT}/prometheus.yml', 'w'))  # noqa: SIM115
    lines['alertmanager'] = 'prometheus-alertmanager --config.file am.yml --storage.path am --web.listen-address 127.0.0.1:9093 --cluster.listen-address='
    lines['prometheus'] = 'prometheus --config.file prometheus.yml --storage.tsdb.path series --web.listen-address 127.0.0.1:9091'
    on('alertmanager'); on('prometheus')
    await_('Prometheus', lambda: query('tidewater_controller_leader == 1'))
def query(expression):
    answer = plain('http://127.0.0.1:9091/api/v1/query?query=' + urllib.parse.quote(expression))
    return [({k: v for k, v in it['metric'].items() if k not in ('job', '__name__')}, float(it['value'][1])) for it in answer['data']['result']] if answer else []
def rules_firing(): return sorted('/'.join(filter(None, (it['alertname'], it.get('kind'), it.get('disk')))) for it, _ in query('ALERTS{alertstate="firing"}'))
def key(it): return '/'.join(filter(None, (it['kind'], it.get('disk'), it.get('host'))))
def alerts(): return sorted(map(key, tw('alerts')))
def pushed(): return sorted(key(it['labels']) for it in plain('http://127.0.0.1:9093/api/v2/alerts') or [])
def await_current(disk): await_('the standby', lambda: show(disk)['standby']['state'] == 'current')
class Writer(threading.Thread):
    "A guest on a host's Unix socket that writes and flushes a block every `pause` seconds."
    def __init__(self, disk, host, pause=0.05, uri=None, length=4096):
        super().__init__(daemon=True); self.link, self.pause, self.count, self.error, self.began, self.is_stopped, self.length = nbd.NBD(), pause, 0, None, None, False, length
        self.link.connect_uri(uri or f'nbd+unix:///follow/{disk}?socket={ROOT}/{host}.sock'); self.start()
    def run(self):
        try:
            while not self.is_stopped:
                self.began = now(); self.link.pwrite(os.urandom(self.length), self.count * self.length % self.link.get_size()); self.link.flush(); self.count += 1; self.began = None; time.sleep(self.pause)
            self.link.shutdown()
        except nbd.Error as error: self.error = error
    def waited(self): return now() - (self.began or now())
