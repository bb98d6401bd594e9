"""A disk moves away. A backup of its old host, which is older than a flushed write, is then copied over that host's data directory, as `tar -x` or `rsync -a`
would do. That leaves the file `retired` in place, so `disk recover --from` dates the old files by the move. With `image`, only the image is put back.
With `control`, nothing is restored."""
from rigs.operator_rig import *
from datetime import datetime
begin('ash', 'birch'); tw('disk create db --size 4M --host ash'); put('db', b'1' * 4096); time.sleep(1)
agents['ash']['p'].send_signal(signal.SIGSTOP); sp.check_call(['cp', '-a', f'{ROOT}/ash', f'{ROOT}/old']); agents['ash']['p'].send_signal(signal.SIGCONT)
put('db', b'2' * 4096); flushed_at = time.time(); time.sleep(5)
tw('move start db --to birch --wait'); time.sleep(2); kill('ash')
if 'image' in sys.argv: sp.check_call(f'cp -a {ROOT}/old/copies/*/image* {ROOT}/ash/copies/*/', shell=True)
elif not CONTROL: sp.check_call(f'tar -C {ROOT}/old -c . | tar -C {ROOT}/ash -x', shell=True)
start_agent('ash'); time.sleep(3); hosts_up('ash'); print(copies(), alerts())
recovered = run('disk recover db --as db-2 --from ash')
if recovered.returncode: print(recovered.stderr); verdict(CONTROL, 'a sound copy is refused', 'the recovery is refused')
source = json.loads(recovered.stdout)['recovered_from']; has_write = contents('db-2')[:1] == b'2'
late = datetime.fromisoformat(source['point_taken_at']).timestamp() - flushed_at if source.get('point_taken_at') else 0
print(source, f'is dated {late:.0f} s after the flush; has that write:', has_write)
verdict(late > 2 and not has_write, 'a recovered disk lacks a write that was flushed well before its date', 'the date is right, or none is given')
