"""A stolen operator's certificate is revoked, and the controller's machine then comes back from a snapshot. The agents go on refusing the
certificate, and `revocation_lost` fires. But the controllers' API accepts it until somebody has revoked it again, and the thief deletes a disk meanwhile."""
import shutil
from rigs.tlsrig import *

def stop(): controllers['one']['p'].terminate(); controllers['one']['p'].wait()
def is_accepted(): return api(stolen, 'GET', '/v1/disks/db')[0] == 200

start(names=['ash'])
tw('disk create db --size 16M --host ash')
stolen = issue('operator', 'mallory')
stop(); shutil.copytree(f'{ROOT}/ctl', f'{ROOT}/snapshot'); controller()
assert until(lambda: 'ash' in up(), 20, 0.2) and is_accepted()
tw('tls revoke --role operator --name mallory --force')
assert not is_accepted() and until(lambda: os.path.exists(f'{ROOT}/ash/revocations.json'), 20)

stop(); shutil.rmtree(f'{ROOT}/ctl'); os.rename(f'{ROOT}/snapshot', f'{ROOT}/ctl'); controller()
assert until(lambda: 'ash' in up(), 20, 0.2)
time.sleep(5)
deletion = sp.run([BIN, 'disk', 'delete', 'db'], env=dict(rig.ENV, TIDEWATER_TLS=stolen), capture_output=True, timeout=60)
verdict(deletion.returncode == 0 and 'a revoked certificate has deleted a disk', 'the certificate stayed revoked')
