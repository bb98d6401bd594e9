"""No fault. A VM on vhost-user migrates from ash to birch, where it only reads, and on to cedar, where it arrives paused. A hypervisor is started on ash again,
and makes no request. Birch is detached, and the VM is resumed. It gets only errors, although nothing was written through ash (P59).

    control   no hypervisor is started on ash again"""
from clients_rig import *
begin('ash', 'birch', 'cedar'); tw('disk create db --size 16M --host ash'); first = socket_of('ash')
vm = Guest().connect(first); assert vm.write(1, 8192) == OK
vm.migrate(socket_of('birch', '--migrating')); assert vm.read(8192) == 1
last = socket_of('cedar', '--migrating'); vm.stop(); vm.close(); vm.inflight = None; vm.connect(last, start=False); time.sleep(2)
if not IS_CONTROL: stray = Guest().connect(first, start=False); time.sleep(2)
tw('disk detach db --host birch'); vm.start()
verdict(vm.write(3, 8192) != OK, 'the only guest gets errors once it is resumed', 'the VM writes')
