"""A paused VM on ash is being migrated to cedar. Meanwhile it is booted a second time on birch, which was left attached with --migrating.
That guest's first write takes the disk and fences ash, and it flushes and is shut down. The fenced VM then arrives on cedar, and overwrites
that write (P58).

    control   cedar is attached after the fence"""
from clients_rig import *
begin('ash', 'birch', 'cedar'); tw('disk create db --size 16M --host ash')
old = Guest().connect(socket_of('ash')); assert old.write(1, 8192) == OK; old.stop()
leftover = socket_of('birch', '--migrating')
if not IS_CONTROL: destination = socket_of('cedar', '--migrating')
new = Guest().connect(leftover); assert new.write(2, 8192) == OK; shut_down(new); assert 'ash' in show()['fenced']
if IS_CONTROL: destination = socket_of('cedar', '--migrating')
status = old.migrate(destination).write(3, 8192)
state = f"the fenced guest's write has status {status}, and the block holds {block('ash')}, where its successor flushed 2"
verdict(status == OK or block('ash') != 2, state, state)
