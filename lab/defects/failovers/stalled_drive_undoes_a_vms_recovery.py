"""The drive of a VM's standby stalls for 15 s during `vm recover`. The controller deletes the new disk, and the command exits 1 and says that
the disk "was deleted". With `control`, the drive stalls for 3 s."""
import os, sys
from rigs.hosts import *

ctl = Host('ctl', 'controller', '64M'); ash, birch = (Host(name, size='128M') for name in ('ash', 'birch'))
start_all(); tw('disk create db --size 4M --host ash --vm web'); assert ash.write(OLD, wait=20)
tw('vm protect web --to birch'); assert until(is_current); time.sleep(2)
results = []
sh(f'fsfreeze -f {birch.dir}')
try:
    command = background(lambda: results.append(run('vm recover web --as new')))
    assert until(lambda: show('new-db'))
    if 'control' not in sys.argv: assert until(lambda: 'drive_unavailable' in alerts(), 60)
    time.sleep(3)
finally: sh(f'fsfreeze -u {birch.dir}')
command.join(); result = results[0]
is_made = result.returncode in (0, 3) and until(lambda: birch.read(export='new-db') == OLD)
verdict(not is_made, f'the recovery exits {result.returncode}: {result.stderr.strip()}', 'the VM was recovered')
