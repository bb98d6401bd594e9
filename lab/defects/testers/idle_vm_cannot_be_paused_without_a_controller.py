"""The controller dies during the migration of a VM on vhost-user, which does not use this disk after it has arrived. The VM is then paused, or resets
its device as at a reboot. The agent does not answer, which blocks the hypervisor's main thread until a controller is back.

    control   the controller stays up"""
from clients_rig import *
begin('ash', 'birch'); tw('disk create db --size 16M --host ash')
vm = Guest().connect(socket_of('ash')); assert vm.write(1, 8192) == OK
path = socket_of('birch', '--migrating'); time.sleep(1)
if not IS_CONTROL: stop_controller()
vm.migrate(path); time.sleep(2); vm.socket.settimeout(15)
try: vm.stop(); has_hung = False
except TimeoutError: has_hung = True
verdict(has_hung, 'a VM that has made no request could not be paused in 15 s', 'the VM was paused')
