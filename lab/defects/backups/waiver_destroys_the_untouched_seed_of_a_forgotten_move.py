"""A disk begins to move back to a host that has its stale copy. The site loses power before that copy is touched: first its host, and a second later the others.
The owner's host never returns. The operator runs the alert's `host waive`, which says that any copy with writes that the disk lacks is kept.

The roll call forgets the move. The stale copy was its seed, and is the disk's last copy. Its host is up and has reported it, and now deletes it.
With `control`, no move had begun."""
from pathlib import Path

from rigs.oncall_rig import *

cluster('ash birch cedar')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB); tw('move start db --to birch --wait'); time.sleep(1)
down('ash')
if not CONTROL: tw('move start db --to ash')
time.sleep(1); down('birch'); erase('birch'); kill(controllers[0])
ctl(); up('ash'); time.sleep(8); assert images('ash')
say('alerts'); say('host waive birch'); time.sleep(5); say('alerts'); say('disk recover db --as db-2 --from ash')
left = [letters(Path(path).read_bytes()) for host in agents for path in images(host)]
verdict('AAAA' not in left, f'the guest had flushed AAAA, which ash had. The images that are left have {left}', f'the images that are left have {left}')
