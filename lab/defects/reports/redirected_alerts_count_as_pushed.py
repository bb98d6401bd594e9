"""The Alertmanager is behind a proxy that redirects its old address to a new one. A host dies. Each push is answered with 308, which the
controller neither follows nor takes for a failure. Nobody is paged, nothing is logged, and `tidewater_alertmanagers_failing` is 0.
Right: the alert arrives, or the push counts as failed."""
import http.server

from rigs.hosts_rig import *


class Proxy(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.rfile.read(int(self.headers.get('Content-Length', 0))); self.send_response(308)
        self.send_header('Location', f'http://127.0.0.1:9093{self.path}'); self.send_header('Content-Length', '0'); self.end_headers()
    do_POST = do_GET
    def log_message(self, *_): pass
def get(url): return sh(f'curl -s --noproxy "*" {url}', False).stdout
threading.Thread(target=http.server.ThreadingHTTPServer(('127.0.0.1', 8080), Proxy).serve_forever, daemon=True).start()
with open(f'{ROOT}/am.yml', 'w') as file: file.write('route: {receiver: nobody}\nreceivers: [{name: nobody}]\n')
spawn('prometheus-alertmanager --config.file am.yml --storage.path am --web.listen-address 127.0.0.1:9093 --cluster.listen-address=', 'am')
await_('the Alertmanager', lambda: get('http://127.0.0.1:9093/-/healthy'))
for name in 'ab': agent(name)
start(f'--alertmanager http://127.0.0.1:{9093 if IS_CONTROL else 8080}'); stop('b', signal.SIGKILL)
await_('the alert', lambda: any(alert['kind'] == 'host_down' for alert in alerts()))
def has_arrived(): return 'tidewater_host_down' in get('http://127.0.0.1:9093/api/v2/alerts')
def is_admitted(): return '\ntidewater_alertmanagers_failing 1' in get('http://127.0.0.1:7400/metrics')
verdict(not until(lambda: has_arrived() or is_admitted(), 25), 'the Alertmanager has no alert, and no push counts as failed', 'the alert has arrived, or the failure is shown')
