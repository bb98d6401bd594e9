"""A standby that differs, and that a restore has forgotten, expires if its host returns only after the disk has moved (P8; the rest of review 717).

Only the owner remembers the difference, and it does not pass that on. With `control`, the disk does not move."""
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar', flags=['--keep-stale', '3s', '--keep-abandoned', '3s'])
tw('disk create db --size 4M --host ash'); backup = back_up()
good = os.urandom(4 << 20); put('db', good); protect('db', 'birch'); put('db', good[:4096]); time.sleep(2)
damage_unnoticed(image('ash'), 2 << 20)
assert run('disk verify db').returncode == 1
time.sleep(2); kill('birch'); restore(backup); start_controller(); hosts_up('ash', 'cedar'); time.sleep(6)
if show()['waiting']: print('waiving'); tw('host waive birch')
assert until(lambda: show()['serving'] and not show()['waiting'], 30)
if not CONTROL: assert until(lambda: run('move start db --to cedar --wait').returncode == 0, 30, 1)
start_agent('birch'); hosts_up('birch')
is_gone = until(lambda: not glob.glob(f'{ROOT}/birch/copies/*/image.raw'), 15, 0.2)
print(copies(), alerts())
verdict(is_gone, 'the only good copy of the block was deleted', 'the copy that differs is kept')
