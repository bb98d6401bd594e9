"""A standby whose host is down is replaced by an evacuation. When the host is back, `disk recover --from` makes a disk of the old standby, and dates it
by the time of that replacement and not by its recovery point. So the disk lacks writes that were flushed long before its date.
With `control`, the standby's host stays up."""
from rigs.operator_rig import *
from datetime import datetime
begin('ash', 'birch', 'cedar'); tw('disk create db --size 16M --host ash'); put('db', b'1' * 4096); protect('db', 'birch'); time.sleep(1)
if not CONTROL: kill('birch')
put('db', b'2' * 4096); flushed_at = time.time(); time.sleep(12)
tw('evacuate --host birch --wait')
if not CONTROL: start_agent('birch'); hosts_up('birch')
time.sleep(3); print(copies())
recovered = run('disk recover db --as db-2 --from birch'); print(recovered.stderr)
if recovered.returncode: verdict(False, '', 'the recovery is refused')
source = json.loads(recovered.stdout)['recovered_from']; has_write = contents('db-2')[:1] == b'2'
late = datetime.fromisoformat(source['point_taken_at']).timestamp() - flushed_at if source.get('point_taken_at') else 0
print(source, f'is dated {late:.0f} s after the flush; has that write:', has_write)
verdict(late > 2 and not has_write, 'a recovered disk lacks a write that was flushed well before its date', 'the date is right')
