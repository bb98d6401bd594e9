"""An imported disk leaves its file by a move, on a host whose drive takes 200 ms for each request. `host wait --safe` ends before the agent has noted the file's state, and the agent is stopped.
Another program then writes to the file, and the agent starts again. `disk recover` exits 0 with that program's bytes. With `kill` the agent is killed.
With `control` it is stopped only once it has noted its retirement. Needs qemu-utils."""
import os, sys
from rigs import in_place
from rigs.drive import *
from rigs.rig import *
MIB = 1 << 20
ash = Drive('ash', '512M', 'xfs'); start()
path, data = f'{ash.dir}/db.raw', b'\x11' * (16 * MIB)
with open(path, 'wb') as f: f.write(data); os.fsync(f.fileno())
tw(f'disk import db --path {path} --host ash'); in_place.upgrade(tw); tw('host cordon ash')
moving = tw('move start db --to birch --hold')['id']; assert until(lambda: tw(f'move show {moving}')['state'] == 'ready', 60)
ash['delay_micros'] = 200_000
tw(f'move complete {moving}'); tw('host wait ash --safe')
def notes(): return sorted(os.path.basename(it) for it in glob.glob(f'{ash.dir}/copies/*/*'))
if 'control' in sys.argv: assert until(lambda: 'retired' in notes(), 120)
agents['ash']['p'].send_signal(9 if 'kill' in sys.argv else 15); agents['ash']['p'].wait(60); ash['delay_micros'] = 0; print('when the agent ends:', notes())
sh(f'sync -f {ash.dir}'); time.sleep(0.1); sh(f'qemu-io -f raw -t none -c "write -P 0x66 5M 64k" -c flush {path}')
agent('ash'); assert until(lambda: all(host['up'] for host in tw('host list')), 20); tw('host uncordon ash', check=False); time.sleep(3); print('later:', notes())
r = sp.run([BIN, *'disk recover db --as db-2 --from ash --json'.split()], env=ENV, capture_output=True, text=True, timeout=60)
if r.returncode: verdict(False, '', f'the recovery is refused: {r.stderr.strip()}')
h = conn('birch', 'follow/db-2'); found = b''.join(h.pread(MIB, at) for at in range(0, 16 * MIB, MIB))
verdict(found != data, f'`disk recover` gives bytes that the disk never had: {json.loads(r.stdout)["recovered_from"]}', 'the bytes are right')
