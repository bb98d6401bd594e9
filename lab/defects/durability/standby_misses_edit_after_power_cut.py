"""An imported file is edited while its agent is stopped, and a power cut then undoes the file's times but keeps the write. The owner serves the edit, and trusts
its backlog, so the standby is shown as current without it. A promotion changes the disk. With `control` the file system is unmounted in good order instead.
With `killed` the agent is killed before the edit, so it has stored no time, and there is no power cut. With `busy` it is killed just after a guest's write, and the edit
follows 5 s later, or `at-once`. Needs qemu-utils."""
import os, sys
from rigs import in_place
from rigs.drive import *
from rigs.rig import *
MIB = 1 << 20
ash = Drive('ash', '512M', 'xfs'); start()
path = f'{ash.dir}/db.raw'
with open(path, 'wb') as f: f.write(b'\x11' * (16 * MIB))
tw(f'disk import db --path {path} --host ash'); in_place.upgrade(tw); tw('standby add db --to birch'); current('db'); time.sleep(6)
is_killed = 'killed' in sys.argv or 'busy' in sys.argv
if 'busy' in sys.argv: h = conn('ash', 'db'); h.pwrite(b'\x22' * 4096, 0); h.flush(); h.pwrite(b'\x22' * 4096, 4096); h.flush()
agents['ash']['p'].send_signal(9 if is_killed else 15); agents['ash']['p'].wait(20)
if 'at-once' not in sys.argv: sh(f'sync -f {ash.dir}'); time.sleep(5 if 'busy' in sys.argv else 0.1)
assert until(lambda: sp.run(['qemu-io', '-f', 'raw', '-t', 'none', '-c', 'write -P 0x66 5M 64k', '-c', 'flush', path], capture_output=True).returncode == 0, 10)
if 'control' in sys.argv: ash.unmount(); ash.mount()
elif not is_killed: time.sleep(1); ash.cut_power(spawn(['sleep', '60'], 'sleep')); ash.mount()
agent('ash'); assert until(lambda: tw('disk show db')['serving'] and all(host['up'] for host in tw('host list')), 30); time.sleep(3); current('db')
def edited_byte(): return conn('birch', 'follow/db').pread(512, 5 * MIB)[0]
served = edited_byte(); tw('standby promote db'); found = edited_byte()
state = f'the byte read as {served} before the promotion, and reads as {found} after it; alerts: {alerts()}'
verdict(found != served, state, state)
