"""An imported disk leaves its file, which stays as a stale copy. Another program writes to the file and flushes, and a power cut then undoes the file's times but keeps the write.
`disk recover` exits 0 with that program's bytes, and dates them as the disk's. With `moved` the disk leaves by a move, not by an evacuation. With `control` the file system is unmounted
in good order, and with `untouched` nothing writes to the file, so the recovery must succeed. Needs qemu-utils."""
import os, sys
from rigs import in_place
from rigs.drive import *
from rigs.rig import *
MIB = 1 << 20
ash = Drive('ash', '512M', 'xfs'); start()
path, data = f'{ash.dir}/db.raw', b'\x11' * (16 * MIB)
with open(path, 'wb') as f: f.write(data)
tw(f'disk import db --path {path} --host ash'); in_place.upgrade(tw)
tw('move start db --to birch --wait' if 'moved' in sys.argv else 'evacuate --host ash --wait'); tw('host wait ash --safe')
assert until(lambda: glob.glob(f'{ash.dir}/copies/*/retired'), 10)
agents['ash']['p'].terminate(); agents['ash']['p'].wait(20); sh(f'sync -f {ash.dir}'); time.sleep(0.1)
if 'untouched' not in sys.argv: sh(f'qemu-io -f raw -t none -c "write -P 0x66 5M 64k" -c flush {path}')
if 'control' in sys.argv: ash.unmount()
else: ash.cut_power(spawn(['sleep', '60'], 'sleep'))
ash.mount(); agent('ash'); assert until(lambda: all(host['up'] for host in tw('host list')), 20); tw('host uncordon ash', check=False); time.sleep(2)
r = sp.run([BIN, *'disk recover db --as db-2 --from ash --json'.split()], env=ENV, capture_output=True, text=True, timeout=60)
if r.returncode: verdict('untouched' in sys.argv, f'a sound copy is refused: {r.stderr.strip()}', f'the recovery is refused: {r.stderr.strip()}')
h = conn('birch', 'follow/db-2'); found = b''.join(h.pread(MIB, at) for at in range(0, 16 * MIB, MIB))
verdict(found != data, f'`disk recover` gives bytes that the disk never had: {json.loads(r.stdout)["recovered_from"]}', 'the bytes are right')
