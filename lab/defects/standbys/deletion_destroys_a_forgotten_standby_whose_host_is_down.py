"""A standby is added after the registry's last backup. The machine with the registry and the disk's owner is lost, and the standby's host is slow to return.
The operator restores the registry, waives the silent hosts as the alert says, and deletes the disk to restore a backup under its name.

reboots.md says that the standby of a lost owner is kept if its host is down. It is the last copy, and is deleted when its host returns.
With `control`, the backup knows of the standby."""
from pathlib import Path

from rigs.oncall_rig import *

cluster('ash birch cedar')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB); tw(f'registry backup {ROOT}/saved.json')
tw('standby add db --to cedar --sync'); current('db'); time.sleep(2)
if CONTROL: tw(f'registry backup {ROOT}/saved.json')
down('ash'); erase('ash'); down('cedar', 'stop'); restore_registry(f'{ROOT}/saved.json')
time.sleep(8); say('host waive ash cedar'); time.sleep(3); assert say('disk delete db').returncode == 0
up('cedar'); hosts_up('cedar'); time.sleep(8); say('alerts')
left = [letters(Path(path).read_bytes()) for host in agents for path in images(host)]
verdict('AAAA' not in left, f'the guest had flushed AAAA, which cedar had. The images that are left have {left}', f'the images that are left have {left}')
