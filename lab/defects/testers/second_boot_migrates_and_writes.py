"""A VM runs on ash, and is booted a second time on birch, which was left attached with --migrating. The second boot reads a block, and the
real VM then overwrites that block, flushes and is shut down. docs/guests.md says that the second boot can never become the writer. But when
it is migrated to cedar, as an evacuation of birch would do, it gets a clean attachment and writes from its stale cache (P59).

    control   it is not migrated"""
from clients_rig import *
begin('ash', 'birch', 'cedar')
tw('disk create db --size 16M --host ash')
real = Guest().connect(socket_of('ash')); assert real.write(1, 8192) == OK
second = Guest().connect(socket_of('birch', '--migrating')); assert second.read(8192) == 1
assert real.write(2, 8192) == OK; shut_down(real)
if not IS_CONTROL: second.migrate(socket_of('cedar', '--migrating'))
status = second.write(3, 8192)
state = f"the second boot's write has status {status}, the block holds {block('ash')}, where the real VM flushed 2, and the writer is {show()['writer']}"
verdict(status == OK or block('ash') != 2, state, state)
