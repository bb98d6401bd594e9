"""A standby that differs is removed, and so is kept. `disk show` does not list it, although the runbook sends the operator there for its image.

    control   the disk moves to the standby's host and back, which leaves an ordinary stale copy"""
from rigs.operator_rig import *
from rigs.hidden_damage import damage_unnoticed
begin('ash', 'birch')
tw('disk create db --size 4M --host ash'); put('db', b'\1' * (4 << 20))
if CONTROL: tw('move start db --to birch --wait'); tw('move start db --to ash --wait')
else:
    protect('db', 'birch', '--sync'); time.sleep(1)
    damage_unnoticed(image('birch'), 2 << 20)
    assert run('disk verify db').returncode == 1
    tw('standby remove db'); assert until(lambda: 'copy_kept' in alerts(), 10)
verdict('birch' not in [host for host, *_ in copies()], f'the copies are {copies()}', f'the copies are {copies()}')
