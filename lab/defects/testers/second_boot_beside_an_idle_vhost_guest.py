"""A VM on vhost-user migrates from ash to birch, where it is idle, and its old hypervisor ends. It is at once booted again on ash, writes, and is
shut down. docs/guests.md says that the migrated VM is then fenced even if it has not read. But it writes from its old cache (P59).

    paused    it arrives paused, and is resumed after the second boot
    control   it has read on birch"""
from clients_rig import *
begin('ash', 'birch'); tw('disk create db --size 16M --host ash'); old_socket = socket_of('ash')
vm = Guest().connect(old_socket); assert vm.write(1, 8192) == OK
path = socket_of('birch', '--migrating'); vm.stop(); vm.close(); vm.inflight = None; vm.connect(path, start='paused' not in sys.argv); time.sleep(2)
if IS_CONTROL: assert vm.read(8192) == 1
boot = Guest().connect(old_socket); has_written = boot.write(2, 8192) == OK; boot.flush(); boot.stop(); boot.close()
if 'paused' in sys.argv: vm.start()
status = vm.write(3, 8192)
state = f"the second boot has written: {has_written}; the migrated VM's write has status {status}, and the block holds {block('ash')}"
verdict(has_written and status == OK, state, state)
