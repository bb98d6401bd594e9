"""A disk with an ext4 moves, and a file in it then grows. The new owner's drive flips a bit in that file's extent block.
The guest must read the present block, or get an error.

Such a block ends with the CRC32C of the rest, so all its versions have the same CRC32C. The stale copy's old version passes for the right one.

With `control` the ext4 has no checksums of its own."""
import re

from rigs.checksum_rig import *

FS = f'{ROOT}/ext4.raw'
def debugfs(line): return sh(f'debugfs -w -R "{line}" {FS}')
sh(f'truncate -s 16M {FS} && mkfs.ext4 -q -b 4096 -O {"^" * IS_CONTROL}metadata_csum {FS}')
debugfs('write /dev/null table')
for n in range(8): debugfs(f'fallocate table {4 * n} {4 * n}')
AT, old = 4096 * int(re.search(r'\(ETB0\):(\d+)', debugfs('stat table'))[1]), Path(FS).read_bytes()
for n in range(8, 40): debugfs(f'fallocate table {4 * n} {4 * n}')
new = Path(FS).read_bytes(); assert old[AT:AT + 4096] != new[AT:AT + 4096]

hosts('ash birch', 'birch'); tw('disk create db --size 16M --host ash'); put('db', old)
tw('move start db --to birch --wait'); put('db', new)
rot('db', 'birch', AT + 100)
found = get('db', 4096, AT); time.sleep(3); say(lines('birch', 'repaired'), alerts())
assert found in (None, old[AT:AT + 4096])
verdict(found, 'the guest read the extent block as it was before the move, with no error: 32 flushed extents are gone', 'the guest got an error')
