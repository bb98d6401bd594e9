"""A VM runs on ash, and is booted a second time on birch, which was left attached with --migrating. The second boot reads a block while the
real VM is paused, and is migrated to cedar. Only then does the real VM overwrite that block, flush and shut down. The second boot has read
before that write, so it must never write (P59). But the registry knew of that read only on birch.

    detached   birch is detached after the migration
    paused     the same, and the second boot is paused from before the migration until after that write
    control    it is not migrated"""
from clients_rig import *
begin('ash', 'birch', 'cedar')
tw('disk create db --size 16M --host ash')
real = Guest().connect(socket_of('ash')); assert real.write(1, 8192) == OK; real.stop()
second = Guest().connect(socket_of('birch', '--migrating')); assert second.read(8192) == 1
if 'paused' in sys.argv: second.stop(); second.close(); second.inflight = None; second.connect(socket_of('cedar', '--migrating'), start=False)
elif not IS_CONTROL: second.migrate(socket_of('cedar', '--migrating')); time.sleep(2)
if {'detached', 'paused'} & {*sys.argv}: assert until(lambda: run('disk detach db --host birch').returncode == 0, 30, 0.5)
real.start(); assert real.write(2, 8192) == OK; shut_down(real)
if 'paused' in sys.argv: second.start()
status = second.write(3, 8192)
state = f"the second boot's write has status {status}, and the block holds {block('ash')}, where the real VM flushed 2"
verdict(status == OK or block('ash') != 2, state, state)
