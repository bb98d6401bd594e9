"""No fault. A VM on NBD runs on ash. Its migration to birch was abandoned, birch is still attached, and the VM is migrating to cedar. A hypervisor
is started on birch again, and reads only the first sector. The VM goes on writing on ash, stops there, and only then reads and writes on cedar.
It is fenced as a second boot, although nothing was written through birch, or after its first read.

    control   no hypervisor is started on birch again"""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '../ownership'))
from loopback import *
begin('ash', 'birch', 'cedar'); tw('disk create db --size 16M --host ash')
source = connect('ash', attach('ash')); assert writes(source, OLD, 5)
abandoned = attach('birch', '--migrating')
first_try = connect('birch', abandoned); assert reads(first_try) == 0; first_try.shutdown()
destination = connect('cedar', attach('cedar', '--migrating')); assert reads(destination) == 0
time.sleep(1)
if 'control' not in sys.argv: stray = connect('birch', abandoned); assert reads(stray) == 0
assert writes(source, OLD, 6), 'the source cannot write'
assert reads(destination, 6) == OLD, 'the destination cannot read'
is_served = writes(destination, NEW, 7, wait=20)
told = f'the migrated guest can write: {is_served}'
verdict(not is_served, told, told)
