"""After a restore, a standby that is known to differ expires with no alert, although it has the only good version of a flushed block (P8, P54, P82).

A disk gets a standby after the registry's backup. The owner's drive damages a block, and `disk verify` finds that. The registry is then restored.
The roll call lists the standby as stale and not as kept, `copy_differs` ends, and the copy is deleted after `--keep-abandoned`.
With `empty`, there is no backup. With `control`, the standby is removed before the restore, which makes it a kept copy."""
from rigs.operator_rig import *
begin('ash', 'birch', flags=['--keep-stale', '3s', '--keep-abandoned', '3s'])
tw('disk create db --size 4M --host ash'); backup = back_up()
good = os.urandom(4 << 20); put('db', good); protect('db', 'birch', '--sync'); put('db', good[:4096]); time.sleep(2)
damage_unnoticed(image('ash'), 2 << 20)
assert run('disk verify db').returncode == 1 and until(lambda: 'copy_differs' in alerts(), 10)
if CONTROL: tw('standby remove db')
time.sleep(2); restore(None if 'empty' in sys.argv else backup); start_controller(); hosts_up('ash', 'birch')
assert until(lambda: show()['serving'], 30)
is_gone = until(lambda: not glob.glob(f'{ROOT}/birch/copies/*/image.raw'), 15, 0.2)
print(copies(), alerts())
assert contents('db') != good
verdict(is_gone, 'the only good copy of the block was deleted', 'the copy that differs is kept')
