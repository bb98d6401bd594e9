"""The owner's drive changes a block. `disk verify` finds that, and the operator removes the standby, which is kept and alone has the right bytes.
The registry is then restored while the standby's host is down, and that host stays down for a day. Nobody gives any order.
The restored record has the copy as its standby, replaces it, and lets it expire. When its host returns, the agent deletes it, although the copy's own files say that it is kept.

Right: only `disk discard-copy` deletes a kept copy. The story shortens the 15 minutes and the day. With `control`, the registry is only restarted."""
from pathlib import Path

from rigs.oncall_rig import *

cluster('ash birch cedar', '--replace-standby-after', '10s', '--keep-stale', '5s')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB)
tw('standby add db --to cedar'); current('db'); time.sleep(2)
tw(f'registry backup {ROOT}/registry.json')
with open(images('ash')[0], 'r+b') as image: image.write(b'X' * 4096); image.flush(); os.fsync(image.fileno())
assert say('disk verify db').returncode == 1
if say('standby remove db').returncode: raise RuntimeError('the standby cannot be removed')
assert until(lambda: any(kind == 'copy_kept' for kind, *_ in alerts()), 10, .2); time.sleep(2)

down('cedar', 'stop')
if CONTROL: kill(controllers[0]); ctl()
else: restore_registry(f'{ROOT}/registry.json')
time.sleep(40); say('disk show db')
up('cedar'); hosts_up('cedar'); time.sleep(6); say('alerts')
left = [letters(Path(path).read_bytes()) for host in agents for path in images(host)]
verdict('AAAA' not in left, f'the kept copy, which alone had the flushed AAAA, was deleted with no order. The images that are left have {left}', f'the images have {left}')
