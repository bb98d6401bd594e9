"""The alert for a lost owner names an old kept copy, and `disk recover --from` cannot reach the newer copy on the same host.

A standby on birch is kept, because it differed. Much later the disk moves to birch and on to cedar, whose copy is then lost.
With `control`, the kept copy has been discarded."""
from rigs.operator_rig import *
from rigs.hidden_damage import damage_unnoticed
begin('ash', 'birch', 'cedar')
tw('disk create db --size 4M --host ash'); put('db', b'\1' * (4 << 20)); protect('db', 'birch', '--sync'); time.sleep(1)
damage_unnoticed(image('birch'), 2 << 20)
assert run('disk verify db').returncode == 1
tw('standby remove db'); assert until(lambda: 'copy_kept' in alerts(), 10)
if CONTROL: tw('disk discard-copy db --host birch')
tw('move start db --to birch --wait'); put('db', b'\2' * 4096); tw('move start db --to cedar --wait')
kill('cedar'); shutil.rmtree(os.path.dirname(image('cedar'))); start_agent('cedar')
assert until(lambda: 'copy_missing' in alerts(), 30), alerts()
print(copies(), *[a['message'] for a in tw('alerts')], sep='\n')
print(tw('disk recover db --as new --from birch')['recovered_from'], run('disk discard-copy db --host birch').stderr)
verdict(contents('new')[0] != 2, 'the new disk is from the older copy', 'it is from the newer copy')
