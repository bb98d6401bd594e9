"""An idle VM on ash loses its disk to `disk delete --force`, and runs on. The name is used again for another VM on ash, which is later
migrated to birch in the documented way. ash knows its guests only by the disk's name, so it says that the new disk's guest is still
running. The migrated VM is taken for a second boot, and gets only errors (P59, P62).

    control   the new disk has another name"""
from clients_rig import *
begin('ash', 'birch'); tw('disk create db --size 16M --host ash')
idle = Guest().connect(socket_of('ash')); assert idle.write(1) == OK; tw('disk delete db --force')
name = 'other' if IS_CONTROL else 'db'; tw(f'disk create {name} --size 16M --host ash')
vm = Guest().connect(socket_of('ash', disk=name)); assert vm.write(2, 8192) == OK
status = vm.migrate(socket_of('birch', '--migrating', name)).write(3, 8192)
state = f"the migrated VM's first write has status {status}, and the writer is {show(name)['writer']}"
verdict(status != OK, state, state)
