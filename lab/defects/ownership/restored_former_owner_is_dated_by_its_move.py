"""A disk moves away. Its old host is then restored from a backup that is older than a flushed write, and has an earlier epoch. `disk recover --from` still
dates that copy by the move, so the new disk lacks a write that was flushed long before its date. With `control`, the host comes back with the files that it had."""
from rigs.operator_rig import *
from datetime import datetime
begin('ash', 'birch'); tw('disk create db --size 4M --host ash'); put('db', b'1' * 4096)
kill('ash'); sp.check_call(['cp', '-a', f'{ROOT}/ash', f'{ROOT}/old']); start_agent('ash'); assert until(lambda: show()['epoch'] > 1 and show()['serving'], 20)
put('db', b'2' * 4096); flushed_at = time.time(); time.sleep(5)
tw('move start db --to birch --wait'); time.sleep(1); kill('ash')
if not CONTROL: shutil.rmtree(f'{ROOT}/ash'); os.rename(f'{ROOT}/old', f'{ROOT}/ash')
start_agent('ash'); time.sleep(3); hosts_up('ash'); print(copies(), alerts())
recovered = run('disk recover db --as db-2 --from ash')
if recovered.returncode: print(recovered.stderr); verdict(CONTROL, 'a sound copy is refused', 'the recovery is refused')
source = json.loads(recovered.stdout)['recovered_from']; has_write = contents('db-2')[:1] == b'2'
late = datetime.fromisoformat(source['point_taken_at']).timestamp() - flushed_at if source.get('point_taken_at') else 0
print(source, f'is dated {late:.0f} s after the flush; has that write:', has_write)
verdict(late > 2 and not has_write, 'a recovered disk lacks a write that was flushed well before its date', 'the date is right, or none is given')
