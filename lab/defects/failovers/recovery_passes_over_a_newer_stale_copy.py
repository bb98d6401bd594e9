"""A standby's host is down while its disk is written and then moved. That host returns just after the new owner has lost its drive.

The copy that the move left now has flushed writes that no other copy has. It raises no `copy_kept`. `disk_waiting` calls the older standby
"the newest copy that is known", `disk show` gives the standby the higher epoch, and `disk recover` takes the standby without a word about the other.
Deleting the old disk, which ends the alerts, then destroys the only copy of those writes.

It would be right to recover from the newer copy, to refuse until the operator has chosen, or to keep the newer copy.
With `control`, the standby catches up before the drive is lost."""
from pathlib import Path

from rigs.oncall_rig import *

cluster('ash birch cedar')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB); tw('standby add db --to cedar --sync'); current('db')
down('cedar', 'stop')
put('db', b'B' * 2 * MIB); tw('move start db --to birch --wait')
if CONTROL: up('cedar'); current('db')
time.sleep(2)
down('birch'); erase('birch'); up('birch')
if not CONTROL: up('cedar')
time.sleep(8)
say('alerts'); say('disk show db')
if say('disk recover db --as db-2').returncode: verdict(False, '', 'the recovery was refused')
recovered = letters(contents('db-2'))
say('disk delete db'); time.sleep(3); say('alerts')
left = [letters(Path(path).read_bytes()) for host in agents for path in images(host)]
verdict('BBAA' not in left, f'the guest had flushed BBAA, which ash had. The recovered disk has {recovered}, and the images that are left have {left}',
        f'the recovered disk has {recovered}, and the images that are left have {left}')
