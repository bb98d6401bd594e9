"""A disk's owner has lost its drive, and the disk has been deleted. Its former standby is the last copy, is kept, and raises `copy_kept`.
The registry is then restored while that host is down. The operator waives the host, which the alert says keeps any such copy, and deletes the disk again, as docs/registry.md says.
When the host returns, the disk's tombstone deletes the copy, although that reports that it is kept.

Right: only `disk discard-copy` deletes a kept copy. With `control`, the host is up at the restore."""
from rigs.oncall_rig import *

cluster('ash birch cedar')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB)
tw(f'registry backup {ROOT}/registry.json')
tw('standby add db --to cedar'); current('db'); time.sleep(2)
down('ash'); erase('ash'); up('ash')
assert until(lambda: disk('db')['waiting'], 30, .2)
def is_announced(): return any(kind == 'copy_kept' for kind, *_ in alerts())
tw('standby remove db'); tw('disk delete db'); assert until(is_announced, 10, .2); time.sleep(2); say('alerts')

if not CONTROL: down('cedar', 'stop')
restore_registry(f'{ROOT}/registry.json'); time.sleep(9); say('alerts')
if not CONTROL: say('host waive cedar'); time.sleep(2)
say('disk delete db')
if not CONTROL: up('cedar'); hosts_up('cedar')
time.sleep(6); say('alerts')
verdict(not images('cedar'), 'the kept copy on cedar, the last of db, was deleted without `disk discard-copy`', 'cedar still has the copy')
