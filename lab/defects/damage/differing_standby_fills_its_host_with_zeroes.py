"""A thin disk of 2 TiB has 8 MiB of data, and its standby is known to differ in one block. While the standby's agent restarts, the guest trims unused space, and writes 4 MiB to it.

For each 4 KiB that was written, the catch-up has the standby keep 1 MiB of its own holes, as zeroes on its drive. That fills its host, so the standby never catches up and cannot be
repaired. With `control` the standby does not differ."""
import glob

from rigs.damage_rig import *

hosts('ash birch'); make('db'); tw('disk resize db --size 2T'); await_('the standby', lambda: in_sync('db'))
if not IS_CONTROL: damage('db', 'birch', MIB)
do('disk verify db'); time.sleep(3); H['birch'].kill(); h = H['ash'].connect('follow/db'); h.trim(2048 * MIB, 1024 * MIB)
for n in range(1000): h.pwrite(b'w' * 4096, (1024 + 2 * n) * MIB)
h.flush(); H['birch'].boot(); time.sleep(3)
is_current = until(lambda: show('db')['standby']['state'] == 'current', 30); say(show('db')['standby'], alerts()); do('disk verify db --repair')
kept = sum(os.stat(file).st_blocks * 512 for file in glob.glob(f'{ROOT}/birch/copies/*/replaced-*.raw')) // MIB
verdict(not is_current or kept > 16, f'the standby keeps {kept} MiB of zeroes for 4 MiB of writes, and is {show("db")["standby"]["state"]}', 'the standby has caught up')
