"""`tls issue` exits 0 and leaves a daemon with a key that it cannot read (P121, P87).

The agent runs as a user of its own, as the package has it, and `certificate_expiry` says to renew its certificate in place with `tidewater tls issue`.
Root does that. The new key belongs to root and has mode 0600, so the agent goes on with the old certificate, and does not start after its next restart.
With `control`, the files are given back to the agent's user afterwards."""
import os, shutil, subprocess as sp, sys
from rigs import tlsrig, rig
from rigs.tlsrig import BIN, CA, IP, ROOT, log, tw, until, verdict

tlsrig.start(names=())
os.chmod(ROOT, 0o755); os.mkdir(f'{ROOT}/ash'); program = shutil.copy(BIN, ROOT)
def issue(*flags): sp.run([BIN, *f'tls issue {CA} --role host --name ash --address {IP} --out {ROOT}/host'.split(), *flags], check=True, capture_output=True)
def give(): sp.run(['chown', '-R', '65534:65534', f'{ROOT}/host', f'{ROOT}/ash'], check=True)
def start(): return rig.spawn(['setpriv', '--reuid=65534', '--regid=65534', '--clear-groups', program,
                               *f'agent --name ash --rack r --data {ROOT}/ash --listen {IP}:7500 --nbd {IP}:7600 --tls {ROOT}/host'.split()], 'ash')
def warnings(): return [a['message'] for a in tlsrig.items(tw('alerts')) if a['kind'] == 'certificate_expiry']
issue('--valid-for', '10d'); give(); agent = start()
assert until(warnings, 30, 0.2), log('ash')
print(*warnings())
issue()
if 'control' in sys.argv: give()
defects = [] if until(lambda: not warnings(), 8, 0.2) else ['the renewed certificate is not used']
agent.terminate(); agent.wait(); agent = start()
if until(lambda: agent.poll() is not None, 3): defects.append(f'the agent no longer starts: {log("ash").splitlines()[-1]}')
verdict(defects, 'the agent uses the renewed certificate')
