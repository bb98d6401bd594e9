"""A standby is added after the registry's backup. After the restore it is a "leftover". The owner's agent restarts, and the owner then loses its drive, so that standby is the last copy of the disk.
It raises no `copy_kept`, no alert names its host as having a copy, and `disk delete`, which frees the name for a backup, destroys it.

Right: it is kept, as "a retired copy that is newer than a lost owner". With `control`, the owner's agent does not restart, and it is."""
from rigs.oncall_rig import *

cluster('ash birch cedar')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB)
tw(f'registry backup {ROOT}/registry.json')
tw('standby add db --to cedar'); current('db'); time.sleep(2)
restore_registry(f'{ROOT}/registry.json'); assert until(lambda: any(kind == 'standby_lost' for kind, *_ in alerts()), 20, .2)
if not CONTROL: down('ash', 'stop'); up('ash'); assert until(lambda: disk('db')['epoch'] > 1 and disk('db')['serving'])
time.sleep(2); down('ash'); erase('ash'); up('ash'); time.sleep(8)
say('alerts'); say('disk show db'); say('disk delete db'); time.sleep(3)
verdict(not images('cedar'), 'the last copy of db was never kept, and has been deleted', 'cedar still has its copy')
