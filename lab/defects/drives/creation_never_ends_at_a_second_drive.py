"""`disk create` never ends if the drive that its host has chosen begins to hang just then, and is not the host's `--data` (P86).

ash has a small `--data` and a large second drive, which is frozen a moment before the command. With `template`, the disk is made from another.
With `control`, the drive is thawed after 5 s."""
import os, sys
from rigs.hosts import *

ctl = Host('ctl', 'controller', '64M'); ash, birch = Host('ash', size='256M', drives=1), Host('birch', size='128M')
sh(f'fallocate -l 100M {ash.dir}/ballast'); start_all(); create(birch, '4M')
assert until(lambda: [drive['id'] is not None for drive in tw('host drives ash')] == [True, True])
line = 'disk create new --host ash ' + ('--from db' if 'template' in sys.argv else '--size 4M')
def thaw(): sp.run(['fsfreeze', '-u', ash.mounts[1]], capture_output=True)
sh(f'fsfreeze -f {ash.mounts[1]}')
try:
    if 'control' in sys.argv: background(lambda: (time.sleep(5), thaw()))
    result = run(line, 60); print(result.stderr)
except sp.TimeoutExpired: result = None
finally: firing = alerts(); thaw()
assert 'control' in sys.argv or result is None or result.returncode != 0, 'the disk was made on the other drive'
verdict(result is None, f'after 60 s the command has not ended, while {firing} fire', f'it has exited {result and result.returncode}')
