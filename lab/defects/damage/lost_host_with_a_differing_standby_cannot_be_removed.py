"""A lost host cannot be removed as the runbook says, if one of its disks has a sync standby that differs (P112).

The promotion is refused because of the difference, so the operator recovers a new disk. `host remove` then says to promote that standby first.
With `control`, the standby is asynchronous."""
from rigs.operator_rig import *
begin('ash', 'birch')
tw('disk create db --size 4M --host ash'); put('db', b'\1' * (4 << 20)); protect('db', 'birch', '' if CONTROL else '--sync'); time.sleep(2)
damage_unnoticed(image('ash'), 2 << 20)
assert run('disk verify db').returncode == 1
kill('ash'); assert until(lambda: 'host_down' in alerts(), 30)
assert run('standby promote db').returncode == 1
tw('disk recover db --as new')
removal = run('host remove ash'); print(removal.stderr)
if removal.returncode == 0:
    tw('disk recover db --as again'); assert contents('again') == b'\1' * (4 << 20) and not show()['serving']
verdict(removal.returncode != 0, 'the host cannot be removed, and its disk cannot be promoted', 'the host is removed, and the standby can still be recovered from')
