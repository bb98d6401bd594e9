"""A VM on vhost-user migrates from ash to birch while the controller restarts, so the read that stands for its arrival waits. The agent on birch
restarts too, and the VM reconnects and is idle. That read is never made again. The VM is booted again on ash, writes, and is shut down. The
migrated VM then writes from its old cache (P59).

    control   the agent on birch does not restart"""
from clients_rig import *
begin('ash', 'birch'); tw('disk create db --size 16M --host birch'); old_socket = socket_of('ash')
vm = Guest().connect(old_socket); assert vm.write(1, 8192) == OK
path = socket_of('birch', '--migrating'); vm.stop(); vm.close(); vm.inflight = None; vm.connect(path, start=False)
stop_controller(); vm.start(); time.sleep(1)
if not IS_CONTROL: kill('birch'); vm.close(); start_agent('birch')
start_controller(); hosts_up('ash', 'birch'); assert until(lambda: show()['serving'], 20)
if not IS_CONTROL: time.sleep(1); vm.connect(path)
time.sleep(2)
boot = Guest().connect(old_socket); has_written = boot.write(2, 8192) == OK; boot.flush(); boot.stop(); boot.close()
status = vm.write(3, 8192)
state = f"the second boot has written: {has_written}; the migrated VM's write has status {status}, and the block holds {block('ash')}"
verdict(has_written and status == OK, state, state)
