"""A VM on ash is paused, and an abandoned migration has left an attachment on birch. ash's agent dies. The operator detaches ash, which
ends its attachment for good, attaches birch, and boots the VM anew there. That guest writes, flushes and is shut down. ash returns, and its
old VM is migrated away. It comes back to life, and overwrites its successor's data (P58).

    control   no migration has left an attachment behind"""
from clients_rig import *
begin('ash', 'birch', 'cedar'); tw('disk create db --size 16M --host birch')
old = Guest().connect(socket_of('ash')); assert old.write(1, 8192) == OK; old.stop()
if not IS_CONTROL: socket_of('birch', '--migrating')
kill('ash'); old.close(); assert until(lambda: run('disk detach db --host ash').returncode == 0, 30, 0.5)
new = Guest().connect(socket_of('birch')); assert new.write(2, 8192) == OK; shut_down(new)
start_agent('ash'); hosts_up('ash')
status = old.migrate(socket_of('cedar', '--migrating')).write(3, 8192)
state = f"the detached guest's write has status {status}, and the block holds {block('birch')}, where its successor flushed 2"
verdict(status == OK or block('birch') != 2, state, state)
