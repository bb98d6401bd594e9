"""Under version 10, an alert fires and ends while no controller leads, so the history never says that it was resolved. Much later, the cluster is stopped and upgraded.
The controller raises that alert again in a sound cluster, and pushes it. Right: no alert. With `control` the old leader sees the alert end."""
import http.server
import threading

from rigs import fleet_rig

# isort: split
from rigs.fleet_rig import *

# isort: split

from rigs import cluster

# isort: split
from rigs.releases import version_10_binary

pushed = []
class Alertmanager(http.server.BaseHTTPRequestHandler):
    def do_GET(self): self.send_response(200); self.send_header('Content-Length', '0'); self.end_headers()
    def do_POST(self): pushed.extend(json.loads(self.rfile.read(int(self.headers['Content-Length'])))); self.do_GET()
    def log_message(self, *_): pass
threading.Thread(target=http.server.HTTPServer(('127.0.0.1', 9093), Alertmanager).serve_forever, daemon=True).start()
def kinds(): return {it['kind'] for it in json.loads(run('alerts --json').stdout or '[]')}
OLD = cluster.BIN = fleet_rig.BIN = version_10_binary()
add_host('ash'); add_host('birch'); start_controller('--alertmanager http://127.0.0.1:9093')
fill('db', 'ash', 2); guest = nbd.NBD(); guest.connect_uri(f'nbd://{ip_of("birch")}:7600/follow/db'); guest.pread(512, 0)
sh('ip rule add pref 100 lookup local && ip rule del pref 0 && ip rule add pref 10 to 127.0.1.1 ipproto tcp dport 7500 blackhole')
guest.aio_pread(nbd.Buffer(512), 0); await_('the alert', lambda: 'owner_unreachable' in kinds(), 60); time.sleep(3)
if not IS_CONTROL: power_off('controller', True)
sh('ip rule del pref 10')
guest.pread(512, 0)
if not IS_CONTROL: power_on('controller')
await_hosts(); guest.pread(512, 0); await_('the end of all alerts', lambda: not kinds()); time.sleep(5)
for name in 'controller', 'ash', 'birch': power_off(name, True); lines[name] = lines[name].replace(OLD, BIN)
pushed.clear(); cluster.BIN = fleet_rig.BIN = BIN
for name in 'controller', 'ash', 'birch': power_on(name)
await_hosts()
began = time.monotonic(); time.sleep(4); false = kinds(); say('alerts'); until(lambda: not kinds(), 50)
print('pushed:', [(it['labels']['kind'], it['endsAt']) for it in pushed])
verdict(false, f'a sound cluster has {sorted(false)} for {time.monotonic() - began:.0f} s after the upgrade', 'no alert')
