"""A paused VM is migrated from ash to birch, and ash is detached. `disk attach` is run for birch twice, which only prints the same attachment
again. The VM is then resumed, and must go on (P62).

    control   the command is not run"""
from clients_rig import *
begin('ash', 'birch'); tw('disk create db --size 16M --host ash')
vm = Guest().connect(socket_of('ash')); assert vm.write(1, 8192) == OK; vm.stop()
path = socket_of('birch', '--migrating'); vm.close(); vm.inflight = None; vm.connect(path, start=False)
assert until(lambda: run('disk detach db --host ash').returncode == 0, 30, 0.5)
for _ in range(0 if IS_CONTROL else 2): socket_of('birch')
vm.start(); status = vm.write(2, 8192)
verdict(status != OK, 'the resumed VM gets errors', 'the resumed VM writes')
