"""A client on TCP uses an attachment and leaves in order, as `qemu-img` does. The agent goes back to the previous release, under which a guest boots on that export.
The agent is upgraded again while the guest is idle. It reads its own old `runs.json`, which says that the client has left.

A second boot on the attachment's Unix socket is let in and writes, and the first guest is shut out.
With `control` the first client comes under the previous release too, so there is no old file, and the second boot is refused."""
from rigs.oncall_rig import *

previous = OLD or previous_binary()
cluster('ash birch', binary=previous); kill(controllers[0]); ctl(BIN)
def change_to(binary): down('ash', 'stop'); up('ash', binary); time.sleep(3); assert serving('db')
tw('disk create db --size 4M --host ash')
if not CONTROL: change_to(BIN)
attachment = tw('disk attach db --host ash')
def write(address, data):
    h = nbd.NBD(); h.connect_uri(attachment[address]); h.pwrite(data * 4096, 0); h.flush(); return h
write('nbd_uri', b'F').shutdown(); time.sleep(2)
change_to(previous); first = write('nbd_uri', b'A'); time.sleep(2); change_to(BIN)
second = within(15, lambda: write('nbd_socket_uri', b'B'))
again = within(15, lambda: write('nbd_uri', b'A'))
verdict(isinstance(second, nbd.NBD) or not isinstance(again, nbd.NBD), f'the second boot got {second}, and the first guest then got {again}', 'the second boot was refused, and the first guest goes on')
