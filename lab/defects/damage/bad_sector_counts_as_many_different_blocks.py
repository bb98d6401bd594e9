"""One sector of a standby's image cannot be read, and all its other blocks equal the owner's. `disk verify` says that a whole MiB differs.
With `control`, the sector is sound."""
from rigs.bad_sectors import Drive, make_unreadable
from rigs.mirrors import *
drive = Drive('birch'); start()
tw('disk create db --size 16M --host ash'); fill('ash', 'db', 16 * MIB)
tw('standby add db --to birch --sync'); current('db'); time.sleep(1)
if 'control' not in sys.argv: make_unreadable(drive, path_of('db', 'birch'), 5 * MIB)
different = run('disk verify db')[1]['compared'][0]['bytes_different']
# The owner mends the block once the comparison has met it, which makes the sector readable again.
assert different or not drive['unreadable'], 'the bad sector was not met'
verdict(different > 4096, f'one bad sector counts as {different} bytes that differ', f'{different} bytes differ')
