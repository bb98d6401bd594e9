"""A VM on NBD has migrated from ash to birch, and is idle. The agent on birch restarts, so its hypervisor has no connection. The VM is migrating on to cedar
when a hypervisor is started on ash again, which reads only the first sector. The VM writes on birch, stops there, and only then reads and writes on cedar.
It is fenced as a second boot, although nothing was written through ash, or after its first read (P59).

    control   no hypervisor is started on ash again"""
from clients_rig import *
begin('ash', 'birch', 'cedar'); tw('disk create db --size 16M --host ash'); first = attach('ash')
source = connect('ash', first); assert writes(source, OLD, 5)
export = attach('birch', '--migrating'); idle = connect('birch', export); assert reads(idle) == 0
kill('birch'); start_agent('birch'); assert until(lambda: reads(connect('birch', 'follow/db')) == 0, 30)
destination = connect('cedar', attach('cedar', '--migrating')); assert reads(destination) == 0
source.shutdown(); time.sleep(1)
if not IS_CONTROL: stray = connect('ash', first); assert reads(stray) == 0
assert writes(connect('birch', export), OLD, 6, wait=20), 'the VM cannot write on birch'
is_served = writes(destination, NEW, 7, wait=20)
told = f'the migrated guest can write: {is_served}'
verdict(not is_served, told, told)
