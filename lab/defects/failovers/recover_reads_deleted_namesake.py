"""A disk `db` is deleted while its host ash is down, so its copy there is kept. Later a new disk is given the name `db`. It is
written on ash and moved to birch, which then dies. The operator follows the advice for a lost host, `disk recover db --from ash`.
The command exits 0, and the new disk has the bytes of the deleted disk and not those of `db`, whose stale copy `disk show db`
lists on ash. Nothing in the answer says so. That stale copy cannot be reached in any other way."""
from rigs.controllers import *
DELETED, LIVE = 0x11, 0x22
start('ash birch')
tw('disk create db --size 16M --host ash'); write('ash', 'db', DELETED)
kill_host('ash'); await_down('ash')
tw('disk delete db')
agent('ash'); hosts_up('ash')
tw('disk create db --size 16M --host ash'); write('ash', 'db', LIVE)
tw('move start db --to birch --wait')
kill_host('birch'); await_down('birch')
print('copies of db:', [(c['host'], c['role']) for c in disk('db')['copies']])
result = run('disk recover db --as found --from ash')
print('disk recover: exit', result.returncode, result.stderr.strip())
value = read('ash', 'found') if result.returncode == 0 else None
if value: print('recovered_from:', json.loads(result.stdout)['recovered_from'], f'first byte: {value:#x}')
verdict(value == DELETED, '`disk recover db --from ash` exited 0 with the bytes of another, deleted disk', 'the recovery was refused, or has the bytes of db')
