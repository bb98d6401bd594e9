"""An operator rehearses a recovery from a standby, and keeps the new disk. Later that standby is promoted, takes flushed writes, and the disk moves on.
The new owner's host dies for good, so the copy that the move left is the last one with those writes. The operator deletes the disk to free its name.

reboots.md says that such a copy is kept. It is destroyed, because a disk was once recovered from it, long before it had those writes.
With `control`, there is no rehearsal."""
from pathlib import Path

from rigs.oncall_rig import *

cluster('ash birch cedar')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB); tw('standby add db --to birch'); current('db')
if not CONTROL: tw('disk recover db --as drill')
tw('standby promote db'); current('db'); tw('standby remove db')
put('db', b'B' * 2 * MIB); tw('move start db --to cedar --wait')
down('cedar'); erase('cedar'); known_down('cedar')
say('failover --host cedar --wait'); assert say('disk delete db').returncode == 0
time.sleep(3); say('alerts')
left = [letters(Path(path).read_bytes()) for host in agents for path in images(host)]
verdict('BBAA' not in left, f'the guest had flushed BBAA, which birch had. The images that are left have {left}', f'the images that are left have {left}')
