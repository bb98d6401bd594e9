"""A VM's memory is saved, and its disk is detached and deleted. Another disk is made under the same name, as a restore from a backup
does, and a new guest writes and flushes it. The saved VM is then resumed. Its rings name attachment 1, but no disk, so it is taken for the
new disk's guest: it reads that disk and overwrites it. docs/guests.md says that such a guest goes on only under its own attachment.

    migrated   the VM is only paused, its disk is deleted with --force, and the VM is migrated once the new disk's guest has shut down
    control    the disk is kept, and only detached and attached again"""
from clients_rig import *
begin('ash', 'birch'); is_migrated = 'migrated' in sys.argv
tw('disk create db --size 16M --host birch')
old = Guest().connect(socket_of('ash')); assert old.write(1, 8192) == OK; old.stop()
if not is_migrated: old.close(); old.inflight = None; tw('disk detach db --host ash')
if not IS_CONTROL: tw('disk delete db' + ' --force' * is_migrated); tw('disk create db --size 16M --host birch')
new = Guest().connect(socket_of('birch', '--force' * IS_CONTROL) if is_migrated else socket_of('ash')); assert new.write(2, 8192) == OK; shut_down(new)
old.migrate(socket_of('ash', '--migrating') if is_migrated else socket_of('ash'))
seen, status = old.read(8192), old.write(3, 8192)
state = f"the old guest reads {seen}, its write has status {status}, and the block holds {block('birch')}, where the new guest flushed 2"
verdict(status == OK or block('birch') != 2, state, state)
