"""A host is emptied and stays off for longer than `--keep-stale`, here 3 s in place of a day. The disk's new owner then loses its drive, and `copy_missing` fires.
`disk show` lists a leftover on the old host, so the operator powers that on.

The agent deletes the disk's last copy as it starts, by a discard from when the owner was sound. The leader has known for long that it is not.
With `control`, the owner is lost before the copy's time is over, and the copy then outlasts that time."""
from pathlib import Path

from rigs.oncall_rig import *

cluster('ash birch cedar', '--keep-stale', '3s')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB); tw('move start db --to birch --wait'); down('ash', 'stop')
time.sleep(0 if CONTROL else 20)
down('birch'); erase('birch'); up('birch')
assert until(lambda: any(kind == 'copy_missing' for kind, _, _ in alerts()), 20, .5)
time.sleep(25 if CONTROL else 5); say('alerts'); say('disk show db')
up('ash'); hosts_up('ash'); time.sleep(5); say('disk recover db --as db-2 --from ash')
left = [letters(Path(path).read_bytes()) for host in agents for path in images(host)]
verdict('AAAA' not in left, f'the guest had flushed AAAA, which ash had. The images that are left have {left}', f'the images that are left have {left}')
