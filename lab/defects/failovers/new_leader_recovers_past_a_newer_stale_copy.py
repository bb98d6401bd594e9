"""A standby's host is down while its disk is written and then moved. The site loses power. The standby's host returns, the new owner never does, and the former owner is slow to.

protection.md says that `disk recover` is refused while the host of a newer whole copy is down. But the controller has restarted, and has no report of that copy.
It takes the older standby, exits 0, and does not mention the other copy. With `control` the controller keeps its power, and refuses."""
from rigs.oncall_rig import *

cluster('ash birch cedar')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 2 * MIB); tw('standby add db --to cedar'); current('db'); put('db', b'A' * 4 * MIB); time.sleep(3)
down('cedar', 'stop')
put('db', b'B' * 2 * MIB); tw('move start db --to birch --wait'); time.sleep(2)
down('birch'); erase('birch'); down('ash')
if not CONTROL: kill(controllers[0]); ctl()
up('cedar'); time.sleep(8); say('alerts'); say('host waive ash birch'); time.sleep(3)
answer = say('disk recover db --as db-2')
if answer.returncode or 'ash' in answer.stdout: verdict(False, '', 'the recovery was refused, or named the newer copy')
recovered = letters(contents('db-2'))
verdict(recovered != 'BBAA', f'the guest had flushed BBAA, which ash has. The recovery said nothing of that, and has {recovered}', 'the recovered disk has every flushed write')
