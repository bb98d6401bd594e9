"""A disk is moved off a full host while its standby is behind. The new owner loses its drive, so the copy that the move left is now kept.
The operator has not seen that yet, and frees the space as `host_space_low` says, with `disk discard-copy` and no flag.

The runbook says that this is refused while the owner is lost. It exits 0, and deletes the only copy of flushed writes.
With `control` the standby's host stays down, so the copy is only stale, and the command is refused."""
from pathlib import Path

from rigs.oncall_rig import *

cluster('ash birch cedar')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB); tw('standby add db --to cedar'); current('db'); time.sleep(1)
down('cedar', 'stop'); put('db', b'B' * 2 * MIB); tw('move start db --to birch --wait'); time.sleep(2)
down('birch'); erase('birch'); up('birch')
if not CONTROL: up('cedar')
time.sleep(8); say('disk discard-copy db --host ash'); time.sleep(3)
left = [letters(Path(path).read_bytes()) for host in agents for path in images(host)]
verdict('BBAA' not in left, f'the guest had flushed BBAA, which ash had. The images that are left have {left}', f'the images that are left have {left}')
