"""Another program fills the Btrfs under an agent. The guest's next write is never answered, the disk can no longer be read, and it
cannot be moved away, although the alert advises that and the agent's reserve is whole. README.md admits that such a host cannot be
evacuated. Needs btrfs-progs. An agent that refuses to start on Btrfs passes."""
import os, sys
from rigs.sites import *
store, ash, birch = Machine('store', 'controller'), Machine('ash', 'agent'), Machine('birch', 'agent')
sh(f'set -e; umount {ash.dir}; truncate -s 0 {ash.device}; truncate -s 400M {ash.device}; mkfs.btrfs -q -f {ash.device}; mount -o loop {ash.device} {ash.dir}')
for m in machines.values(): m.start()
if until(lambda: ash.running['agent'].poll() is not None, 2): verdict(False, '', 'the agent refuses Btrfs')
hosts_up(ash, birch); tw('disk create db --size 64M --host ash'); h = ash.connect()
for mib in range(64): h.pwrite(bytes([OLD]) * (1 << 20), mib << 20)
h.flush()
sp.run(f'dd if=/dev/urandom of={ash.dir}/filler bs=1M count=400 conv=fsync; dd if=/dev/urandom of={ash.dir}/rest bs=4k count=50000 conv=fsync', shell=True, capture_output=True)
h = birch.connect('follow/db')
def is_answered(block):
    try: return finish(h, send(h, NEW, block), 10)
    except nbd.Error: return True
works = {'writes are answered': all(is_answered(block) for block in range(7, 16000, 160))}
works['reads'] = until(lambda: birch.read(0, 'follow/db') == OLD, 10)
move = tw('move start db --to birch')['id']; works['move'] = until(lambda: tw(f'move show {move}')['state'] == 'completed', 30)
verdict(not all(works.values()), f'{works}; the reserve has {os.path.getsize(ash.dir + "/agent/reserve") >> 10} KiB; alerts {alerts()}', 'the full host was evacuated')
