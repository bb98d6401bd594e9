"""A disk is moved while its standby is behind. The new owner loses its drive, and the former owner's host is down. The operator runs the alert's forced start,
which says that any copy with writes that the disk then lacks is kept. The former owner returns, with a damaged `state` file beside a whole image.

That copy expires, here after 40 s in place of a day, and is deleted with no alert. It had the only copy of flushed writes. With `control` the file is whole, and it is kept."""
from pathlib import Path

from rigs.oncall_rig import *

cluster('ash birch cedar', '--keep-stale', '40s')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB); tw('standby add db --to cedar'); current('db'); time.sleep(1)
down('cedar', 'stop'); put('db', b'B' * 2 * MIB); tw('move start db --to birch --wait'); time.sleep(2)
down('ash'); down('birch'); erase('birch'); up('birch'); up('cedar'); time.sleep(8)
assert say('disk force-start db --use cedar').returncode == 0
file = Path(images('ash')[0]).with_name('state')
if not CONTROL: file.write_bytes(b'\xff' * file.stat().st_size)
up('ash'); hosts_up('ash'); time.sleep(5); say('alerts'); until(lambda: not images('ash'), 45, 1)
left = [letters(Path(path).read_bytes()) for host in agents for path in images(host)]
verdict('BBAA' not in left, f'the guest had flushed BBAA, which ash had. The images that are left have {left}', f'the images that are left have {left}')
