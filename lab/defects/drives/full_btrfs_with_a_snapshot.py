"""An operator takes a snapshot of the Btrfs under an agent, and another program then fills it. The snapshot holds the blocks of the agent's reserve too,
so freeing those gives no room. Every write needs some, because its blocks are shared. The disk cannot be moved away. Needs btrfs-progs."""
import os, sys
from rigs.sites import *
store, ash, birch = Machine('store', 'controller'), Machine('ash', 'agent'), Machine('birch', 'agent')
sh(f'set -e; umount {ash.dir}; truncate -s 0 {ash.device}; truncate -s 400M {ash.device}; mkfs.btrfs -q -f {ash.device}; mount -o loop {ash.device} {ash.dir}')
for m in machines.values(): m.start()
hosts_up(ash, birch); tw('disk create db --size 64M --host ash'); h = ash.connect()
for mib in range(64): h.pwrite(bytes([OLD]) * (1 << 20), mib << 20)
h.flush(); time.sleep(2); sh(f'btrfs subvolume snapshot -r {ash.dir} {ash.dir}/snapshot')
sp.run(f'dd if=/dev/urandom of={ash.dir}/filler bs=1M count=400 conv=fsync; dd if=/dev/urandom of={ash.dir}/rest bs=4k count=50000 conv=fsync', shell=True, capture_output=True)
move = tw('move start db --to birch')['id']; is_moved = until(lambda: tw(f'move show {move}')['state'] == 'completed', 20)
verdict(not is_moved, f'the disk cannot leave its full host; alerts {alerts()}', 'the full host was evacuated')
