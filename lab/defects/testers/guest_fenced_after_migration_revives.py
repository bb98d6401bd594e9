"""A VM migrates from ash to birch and is paused there before it has written, and before ash has been detached. The operator gives it up:
`disk attach --host ash --force` fences it, and a new guest boots on ash, writes, flushes and is shut down. --force has kept ash's old
attachment, which is older than the fenced one, so the lineage still covers the fenced guest. When that is migrated off birch, it
comes back to life and overwrites its successor's data (P58).

    control   the successor boots on cedar, and so gets a new attachment"""
from clients_rig import *
begin('ash', 'birch', 'cedar', 'dogwood')
tw('disk create db --size 16M --host ash')
old = Guest().connect(socket_of('ash')); assert old.write(1, 8192) == OK
old.migrate(socket_of('birch', '--migrating')); assert old.read(8192) == 1; old.stop()
new = Guest().connect(socket_of('cedar' if IS_CONTROL else 'ash', '--force')); assert new.write(2, 8192) == OK; shut_down(new)
assert 'birch' in show()['fenced'], show()
status = old.migrate(socket_of('dogwood', '--migrating')).write(3, 8192)
state = f"the fenced guest's write has status {status}, and the block holds {block('ash')}, where its successor flushed 2"
verdict(status == OK or block('ash') != 2, state, state)
