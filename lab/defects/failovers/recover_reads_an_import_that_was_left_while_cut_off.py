"""An evacuation hands an imported disk to its standby, and the file serves as the standby until a new one is seeded. The old host is cut off from the controller
meanwhile. The evacuation ends, the operator reuses the file, and the host is heard again. `disk recover --from` then exits 0 with bytes that the disk never had.
With `stall`, a plain move ends while its source is slow to store that. With `control`, the host is not cut off."""
import os, sys
from rigs import in_place
from rigs.operator_rig import *
ENV['TIDEWATER_STALL_DIR'] = ROOT; begin('ash', 'birch', 'cedar')
file = f'{ROOT}/db.raw'; data = os.urandom(4 << 20); open(file, 'wb').write(data); tw(f'disk import db --path {file} --host ash')
if 'stall' in sys.argv:
    in_place.upgrade(tw); open(f'{ROOT}/source-before-retire', 'w').write('3000'); tw('move start db --to birch --wait')
else:
    protect('db', 'birch'); tw('host cordon cedar'); tw('evacuate --host ash')
    assert until(lambda: show()['owner'] == 'birch' and standby('db')['state'] == 'current', 20), show()
    in_place.upgrade(tw); current('db'); time.sleep(0.5)
    if not CONTROL: relays['ash'].holds = lambda *_: True
    tw('host uncordon cedar'); assert until(lambda: standby('db')['host'] == 'cedar', 25); time.sleep(2)
print(copies())
with open(file, 'r+b') as image: image.write(b'X' * (4 << 20))
lose_what_is_held(relays['ash']); time.sleep(4); hosts_up('ash'); tw('host uncordon ash')
in_place.upgrade_ash(tw)
recovered = run('disk recover db --as db-2 --from ash'); print(recovered.stderr.strip())
if recovered.returncode: assert 'been changed' in recovered.stderr; verdict(False, '', 'the recovery is refused')
print(json.loads(recovered.stdout)['recovered_from'], contents('db-2')[:4])
verdict(contents('db-2') != data, '`disk recover` gives bytes that the disk never had, with no warning', 'the bytes are right')
