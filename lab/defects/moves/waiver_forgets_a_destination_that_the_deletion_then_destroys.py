"""A move is ready when the site loses power. The source never returns, and the destination's host is slow to. The operator runs the alert's `host waive`.

That drops the move from the record, and its destination with it. `failover` no longer names that copy, and neither does `disk show`. The operator deletes the disk,
to restore a backup under its name. When the destination's host returns, the last copy of the disk is destroyed, with no alert.
With `control` the controller keeps its power, and that copy is named and kept."""
from pathlib import Path

from rigs.oncall_rig import *

cluster('ash birch cedar')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB); move = tw('move start db --to cedar --hold')['id']
assert until(lambda: tw(f'move show {move}')['state'] == 'ready', 30, .2)
time.sleep(2); sh(f'sync -f {ROOT}/cedar')
down('ash'); erase('ash'); down('cedar')
if not CONTROL: kill(controllers[0]); ctl()
time.sleep(8); say('alerts'); say('host waive ash cedar'); time.sleep(3)
say('failover --host ash --wait'); say('disk show db'); assert say('disk delete db').returncode == 0
up('cedar'); hosts_up('cedar'); time.sleep(8); say('alerts')
left = [letters(Path(path).read_bytes()) for host in agents for path in images(host)]
verdict('AAAA' not in left, f'the guest had flushed AAAA, which cedar had. The images that are left have {left}', f'the images that are left have {left}')
