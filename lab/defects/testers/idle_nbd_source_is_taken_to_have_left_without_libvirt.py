"""There is no libvirt service. A guest on NBD is idle when its host's agent is restarted, so its hypervisor does not reconnect. Some 40 s later it is migrated, and it writes while
its memory is being sent. It must go on writing on its new host.

    control   it reads its disk just before the migration"""
from clients_rig import *
begin('ash', 'birch'); tw('disk create db --size 16M --host birch'); export = attach('ash')
before = connect('ash', export); assert writes(before, OLD, 5); time.sleep(1)
kill('ash'); start_agent('ash'); time.sleep(40)
if IS_CONTROL: source = connect('ash', export); assert reads(source, 5) == OLD; time.sleep(2)
arrived = connect('birch', attach('birch', '--migrating')); assert reads(arrived) == 0; time.sleep(4)
if not IS_CONTROL: source = connect('ash', export)
assert writes(source, NEW, 5); source.shutdown()
verdict(not writes(arrived, OTHER, 5), 'the only guest gets errors after its migration', 'the VM writes')
