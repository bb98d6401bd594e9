"""A migration from ash to cedar was abandoned, and cedar is still attached. The VM migrates to birch, where it does not use this disk, and later
migrates back to ash, paused. Each old host is detached as soon as its migration has ended. No other guest ever existed, so the VM must go on (P62).

    running   it is never paused, but the owner's agent restarts as it arrives on ash
    back      nothing was abandoned, but ash was not detached after the first migration
    control   cedar was detached"""
from clients_rig import *
begin('ash', 'birch', 'cedar', 'dogwood'); tw('disk create db --size 16M --host dogwood')
def detach(host): assert until(lambda: run(f'disk detach db --host {host}').returncode == 0, 30, 0.5)
vm = Guest().connect(socket_of('ash')); assert vm.write(1, 8192) == OK
if 'back' not in sys.argv: socket_of('cedar', '--migrating')
if IS_CONTROL: detach('cedar')
vm.migrate(socket_of('birch', '--migrating')); time.sleep(2)
if 'back' not in sys.argv: detach('ash')
path = socket_of('ash', '--migrating'); vm.stop(); vm.close(); vm.inflight = None; vm.connect(path, start=False)
if 'running' in sys.argv:
    kill('dogwood'); vm.start(); detaching = spawn([BIN, *'disk detach db --host birch'.split()], 'detach'); time.sleep(2); start_agent('dogwood'); detaching.wait()
else: detach('birch'); time.sleep(1); vm.start()
status = vm.write(2, 8192, 20); assert status is not None
verdict(status != OK, 'the only guest that the disk has ever had gets errors', 'the VM writes')
