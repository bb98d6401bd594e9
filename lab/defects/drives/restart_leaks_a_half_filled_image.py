"""The only controller and an agent restart while that agent copies a template. The roll call gives the creation up, and the record forgets the id of the
half-filled copy. So its image is never deleted, even with the disk. With `control`, only the agent restarts."""
from rigs.operator_rig import *
begin('ash', 'birch'); tw('disk create debian --size 8M --host birch'); put('debian', os.urandom(8 << 20)); tw('rack set rbirch --uplink 1MB'); time.sleep(1)
creation = background('disk', 'create', 'db', '--from', 'debian', '--host', 'ash')
def images(): return glob.glob(f'{ROOT}/ash/copies/*/*.raw*')
assert until(images, 10); time.sleep(1); kill('ash')
if not CONTROL: stop_controller(); start_controller()
start_agent('ash'); print('the creation exits', creation.wait(), alerts()); tw('disk delete db')
verdict(not until(lambda: not images(), 20), 'the image of a deleted disk stays for good', 'the image is gone')
