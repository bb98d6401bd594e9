"""A VM on vhost-user migrates from ash to birch, where it is idle, and its old hypervisor ends. It is at once booted again on ash, writes, and is
shut down. docs/guests.md says that the migrated VM is then fenced even if it has not read. But it writes from its old cache (P59).

    paused    it arrives paused, and is resumed after the second boot
    restart   the agent on ash is down when the first hypervisor ends
    wiped     with `restart`: its sockets are gone too, as they are from /run after a reboot
    silent    the agent on birch is down during the second boot
    late      there is no second boot. The VM has booted anew on ash, and makes its first request there during its migration. It must go on
    control   it has read on birch"""
from clients_rig import *
begin('ash', 'birch'); tw('disk create db --size 16M --host ash'); old_socket = socket_of('ash')
vm = Guest().connect(old_socket); assert vm.write(1, 8192) == OK
if 'late' in sys.argv:
    shut_down(vm); vm = Guest().connect(old_socket); time.sleep(1)
    path = socket_of('birch', '--migrating'); waiting = Guest().connect(path, start=False)
    assert vm.write(2, 8192) == OK; waiting.close()
    status = vm.migrate(path).write(3, 8192)
    verdict(status != OK, 'the only guest gets errors after its migration', 'the VM writes')
path = socket_of('birch', '--migrating'); vm.stop()
if 'restart' in sys.argv: kill('ash')
if 'wiped' in sys.argv: os.unlink(old_socket)
vm.close(); vm.inflight = None; vm.connect(path, start='paused' not in sys.argv); time.sleep(2)
if 'restart' in sys.argv: start_agent('ash'); socket_of('birch', '--migrating'); time.sleep(3)
if 'silent' in sys.argv: kill('birch'); vm.close()
if IS_CONTROL: assert vm.read(8192) == 1
boot = Guest().connect(old_socket); has_written = boot.write(2, 8192) == OK; boot.flush(); boot.stop(); boot.close()
if 'silent' in sys.argv: start_agent('birch'); time.sleep(3); vm.connect(path, start=False)
if 'paused' in sys.argv: vm.start()
status = vm.write(3, 8192)
state = f"the second boot has written: {has_written}; the migrated VM's write has status {status}, and the block holds {block('ash')}"
verdict(has_written and status == OK, state, state)
