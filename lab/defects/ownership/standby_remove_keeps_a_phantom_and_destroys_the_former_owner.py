"""A host fails, and its disk is failed over. Before it is repaired, the new owner dies for good. The operator runs `standby remove`, as for any standby whose host is gone.

The runbook says that the standby is kept if the owner is lost, and the command prints "kept".
The record keeps the standby that the failover had planned on the first host, which was never made. The former owner's image, from which it was to be made, stays
discarded. That is the disk's last copy, and its host deletes it as it boots. With `control`, the first host returns for a while after the failover."""
from pathlib import Path

from rigs.oncall_rig import *

cluster('ash birch cedar')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB); tw('standby add db --to birch --sync'); current('db'); time.sleep(2)
down('ash'); tw('failover --host ash --wait')
if CONTROL: up('ash'); current('db'); time.sleep(2); down('ash', 'stop')
time.sleep(2); down('birch'); erase('birch'); known_down('ash', 'birch')
assert say('standby remove db').returncode == 0
time.sleep(2); up('ash'); hosts_up('ash'); time.sleep(5); say('alerts')
left = [letters(Path(path).read_bytes()) for host in agents for path in images(host)]
verdict('AAAA' not in left, f'the guest had flushed AAAA, which ash had. The images that are left have {left}', f'the images that are left have {left}')
