"""The registry is backed up while `disk create --from` copies its template. A guest then flushes a write to the disk. The machine with
the disk and the registry is lost. The registry is restored, and the host rejoins with empty storage. The record still says that the disk is to be
made, so it is copied from the template again, and served as if nothing had happened. With `control`, the backup is taken after the copy has ended."""
from rigs.operator_rig import *
begin('ash', 'birch'); tw('disk create debian --size 8M --host birch'); put('debian', os.urandom(8 << 20)); put('debian', bytes([OLD]) * 4096); tw('rack set rbirch --uplink 3MB'); time.sleep(1)
creation = background('disk', 'create', 'db', '--from', 'debian', '--host', 'ash'); assert until(show, 10)
if not CONTROL: backup = back_up(); assert show()['epoch'] == 0, 'the copy was too quick'
assert creation.wait() == 0
if CONTROL: backup = back_up()
assert writes(connect('ash', 'follow/db'), NEW); time.sleep(3)
kill('ash'); shutil.rmtree(f'{ROOT}/ash'); restore(backup); start_controller(); start_agent('ash'); hosts_up('ash', 'birch')
until(lambda: reads(connect('ash', 'follow/db')) is not None, 25, 0.5); time.sleep(2); value = reads(connect('ash', 'follow/db'))
print('the disk reads', value, copies(), alerts(), show()['waiting'])
verdict(value == OLD, 'a used disk is silently served as a new copy of its template', 'no old data is served')
