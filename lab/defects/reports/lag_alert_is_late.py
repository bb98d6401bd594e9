"""An asynchronous standby is cut off and misses a write, and the owner's agent then dies. The controller is paused for 3 s, or is
restarted, and is running again before that write is 5 s old. The alert `standby_lag` must reach Alertmanager before the write is 7 s old.
A control with no fault of the controller runs first."""
from rigs.hosts import *
import http.server
ctl, ash, birch = Host('ctl', 'controller'), Host('ash'), Host('birch')
pushes = []
class Alertmanager(http.server.BaseHTTPRequestHandler):
    def do_GET(self): self.send_response(200); self.send_header('Content-Length', '0'); self.end_headers()
    def do_POST(self):
        if b'standby_lag' in self.rfile.read(int(self.headers['Content-Length'])): pushes.append(now())
        self.do_GET()
    def log_message(self, *_): pass
background(http.server.HTTPServer(('10.9.0.254', 9093), Alertmanager).serve_forever)
ctl.controller_options = ['--alertmanager', 'http://10.9.0.254:9093']
start_all(); create(ash); protect(birch, '')
def age_at_alert(fault):
    assert until(lambda: is_current() and not alerts(), 40); time.sleep(6); pushes.clear()
    birch.drop(ash); assert ash.write(NEW); written = now(); ash.kill()
    if fault == 'pause': time.sleep(1.5); ctl.signal(signal.SIGSTOP); time.sleep(3); ctl.signal(signal.SIGCONT)
    if fault == 'restart': time.sleep(4.3); ctl.kill(); ctl.start()
    back = now() - written
    until(lambda: pushes, 20); age = (pushes[0] if pushes else now()) - written
    print(f'{fault}: the controller ran from {back:.1f} s on, and the alert came when the missing write was {age:.1f} s old')
    birch.reconnect(); ash.start()
    return age
assert age_at_alert('no fault') < 7, 'the machine is too slow for this story'
worst = max(age_at_alert(fault) for fault in ('pause', 'restart'))
verdict(worst > 7, f'the lag alert fired {worst - 5:.1f} s after the lag had passed 5 s, although a controller was running', 'the alert came within 2 s')
