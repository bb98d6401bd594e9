"""A disk moves away, and a guest flushes a write at its new host. Later the registry is lost, and is rebuilt from the hosts. `disk recover --from` then dates
the former owner's copy by that roll call, so the new disk lacks a write that was flushed long before its date. With `control`, the controller only restarts.
With `rebuild`, the owner's files are put back from an older copy instead, and the disk is rebuilt from its standby. The old files are dated by the rebuild."""
from rigs.operator_rig import *
from datetime import datetime
begin('ash', 'birch'); tw('disk create db --size 4M --host ash'); put('db', b'1' * 4096)
if 'rebuild' in sys.argv:
    protect('db', 'birch', '--sync'); kill('ash'); sp.check_call(['cp', '-a', f'{ROOT}/ash', f'{ROOT}/old']); start_agent('ash')
    assert until(lambda: show()['epoch'] > 1 and standby('db')['can_promote'], 30)
else: tw('move start db --to birch --wait')
put('db', b'2' * 4096); flushed_at = time.time(); time.sleep(6)
if 'rebuild' in sys.argv: kill('ash'); shutil.rmtree(f'{ROOT}/ash'); os.rename(f'{ROOT}/old', f'{ROOT}/ash'); start_agent('ash')
else: stop_controller() if CONTROL else restore(); start_controller()
assert until(lambda: show()['serving'] and any(copy[:2] == ('ash', 'stale') for copy in copies()), 40); time.sleep(2)
recovered = run('disk recover db --as db-2 --from ash'); assert recovered.returncode == 0, recovered.stderr
source = json.loads(recovered.stdout)['recovered_from']; has_write = contents('db-2')[:1] == b'2'
late = datetime.fromisoformat(source['point_taken_at']).timestamp() - flushed_at if source.get('point_taken_at') else 0
print(source, f'is dated {late:.0f} s after the flush; has that write:', has_write)
if CONTROL and not source['point_taken_at']: verdict(True, 'a copy that a move has left has no date', '')
verdict(late > 2 and not has_write, 'a recovered disk lacks a write that was flushed well before its date', 'the date is right, or none is given')
