"""A host fails, its disk is failed over, and the registry is backed up. The new owner dies for good, and the first host returns.
Its image, which was to seed a standby, is now the disk's last copy, and the leader spares it. Then the registry is restored, and the operator runs the alert's `host waive`.

The restored record has that image as discarded again. The empty standby beside it exists by now, so the agent does not wait for an owner, and deletes the image at once.
With `control`, the controller only restarts."""
from pathlib import Path

from rigs.oncall_rig import *

cluster('ash birch cedar')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB); tw('standby add db --to birch --sync'); current('db'); time.sleep(2)
down('ash'); tw('failover --host ash --wait'); time.sleep(2); tw(f'registry backup {ROOT}/saved.json')
down('birch'); erase('birch'); known_down('birch'); up('ash'); hosts_up('ash'); time.sleep(4); say('failover --host birch --wait')
if CONTROL: kill(controllers[0]); ctl()
else: restore_registry(f'{ROOT}/saved.json')
time.sleep(8); say('host waive birch'); time.sleep(5); say('failover --host birch --wait')
left = [letters(Path(path).read_bytes()) for host in agents for path in images(host)]
verdict('AAAA' not in left, f'the guest had flushed AAAA, which ash had. The images that are left have {left}', f'the images that are left have {left}')
