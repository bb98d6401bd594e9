"""A VM on vhost-user-blk is paused while its disk grows, and is then migrated. The destination's hypervisor reads the configuration as it
starts, as QEMU does, and the agent takes that to mean that the guest knows the size. So no configuration change is ever sent, and the guest
keeps the old size. The hypervisor is the model in vguest.py. With `control`, the VM is resumed where it is."""
from rigs.loopback import *
from rigs.vguest import *
begin('ash', 'birch')
tw('disk create db --size 16M --host ash')
guest = Guest().connect(tw('disk attach db --host ash')['socket'], start=False); assert guest.capacity() == 16 << 20
guest.start(); assert guest.write(OLD) == OK
guest.stop(); tw('disk resize db --size 32M'); time.sleep(2)
def is_told(seconds): return bool(select.select([guest.channel], [], [], seconds)[0]) and bool(guest.channel.recv(12))
is_told(0)  # QEMU ignores the message while the device is stopped.
if 'control' not in sys.argv:
    path = tw('disk attach db --host birch --successor')['socket']; guest.quit()
    guest.connect(path, start=False); guest.capacity(); is_told(1); tw('disk handover db --to birch')
guest.start(); assert guest.write(NEW) == OK
verdict(not is_told(15), 'the disk has grown, and its running guest has not been told after 15 s', 'the guest was told')
