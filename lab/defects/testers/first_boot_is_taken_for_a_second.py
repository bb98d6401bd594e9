"""A host has rebooted, and has lost its sockets as it does under /run. A VM is started there on vhost-user, and its migration begins before its driver has set the disk up.
The driver does that while the memory is being sent. There is no second boot, so the guest must go on writing on its new host.

    kept      the sockets' files are still there
    control   the agent is not restarted"""
from clients_rig import *
begin('ash', 'birch'); tw('disk create db --size 16M --host ash'); old_socket = socket_of('ash')
vm = Guest().connect(old_socket); assert vm.write(1, 8192) == OK; shut_down(vm)
if not IS_CONTROL:
    kill('ash')
    if 'kept' not in sys.argv: os.unlink(old_socket)
    start_agent('ash'); time.sleep(3); hosts_up('ash'); assert until(lambda: os.path.exists(old_socket) and show()['serving'])
vm = Guest().connect(old_socket, start=False); time.sleep(3)
path = socket_of('birch', '--migrating'); waiting = Guest().connect(path, start=False); time.sleep(2)
vm.start(); assert vm.write(2, 8192) == OK; waiting.close()
status = vm.migrate(path).write(3, 8192)
verdict(status != OK, f'the only guest gets errors after its migration. The disk is attached to {show()["attached"]}', 'the VM writes')
