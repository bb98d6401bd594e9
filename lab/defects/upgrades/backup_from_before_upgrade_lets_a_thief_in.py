"""The registry is backed up before an upgrade, as the runbook says. After the upgrade an operator's certificate is revoked, and that backup is then
restored. It lists the host with the old version, which could not give revocations back, so the controller does not wait for it at all. The thief
takes a backup, with the key of every proof, in the second before the host reports. With the argument `control`, the backup is taken after the upgrade."""
import os, signal, sys
from rigs import tlsrig
from rigs.tlsrig import *

def stop(daemon): daemon['p'].terminate(); daemon['p'].wait()
tlsrig.BIN = rig.BIN = os.path.abspath(os.environ['TIDEWATER_PREVIOUS_BINARY'])
start(names=['ash']); stolen = issue('operator', 'mallory'); tw(f'registry backup {ROOT}/old.json')
tlsrig.BIN = rig.BIN = BIN
stop(controllers['one']); controller(); stop(agents['ash']); agent('ash')
assert until(lambda: tw('upgrade finish') is not None, 30, 0.2); tw(f'registry backup {ROOT}/new.json')
tw('tls revoke --role operator --name mallory --force')
assert until(lambda: os.path.exists(f'{ROOT}/ash/revocations.json'), 20)

stop(controllers['one']); tw(f'registry restore {ROOT}/{"new" if "control" in sys.argv else "old"}.json --store {ROOT}/restored')
agents['ash']['p'].send_signal(signal.SIGSTOP); controller('one', f'{ROOT}/restored')
assert until(lambda: api(rig.ENV['TIDEWATER_TLS'], 'GET', '/healthz')[0] == 200, 20)
threading.Timer(1, agents['ash']['p'].send_signal, [signal.SIGCONT]).start()
status, _ = api(stolen, 'GET', '/v1/registry/backup')
verdict(status == 200 and 'a revoked certificate has taken a backup, which has the key of every proof', 'the certificate stayed revoked')
