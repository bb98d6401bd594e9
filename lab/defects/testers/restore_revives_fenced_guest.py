"""A paused VM on ash is fenced by `disk attach --force`. Its successor on birch writes, flushes and is shut down. The registry is then
restored from a backup that is older than the fence. The fence itself comes back from the copies, but the record's lineage does not. So when
the old VM is migrated, as an evacuation of ash would do, it is taken for the disk's guest and overwrites its successor's data (P58, P82).

    empty     the registry starts empty instead
    control   the backup is taken after the fence"""
from clients_rig import *
begin('ash', 'birch', 'cedar')
tw('disk create db --size 16M --host birch')
old = Guest().connect(socket_of('ash')); assert old.write(1, 8192) == OK; old.stop()
backup = back_up()
new = Guest().connect(socket_of('birch', '--force')); assert new.write(2, 8192) == OK; shut_down(new)
if IS_CONTROL: backup = back_up('later')
restore(None if 'empty' in sys.argv else backup); start_controller(); hosts_up('ash', 'birch', 'cedar')
assert until(lambda: show()['writer'] == 'birch' and not show()['waiting'], 30), show()
assert until(lambda: run('disk attach db --host cedar --migrating').returncode == 0, 30, 0.5)
status = old.migrate(socket_of('cedar', '--migrating')).write(3, 8192)
state = f"the fenced guest's write has status {status}, and the block holds {block('birch')}, where its successor flushed 2"
verdict(status == OK or block('birch') != 2, state, state)
