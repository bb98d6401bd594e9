"""During an upgrade a tool writes through the plain export of ash, whose agent then goes back to the previous release. The tool ends, and a second
client at another address writes through birch. ash is upgraded again, and the upgrade is finished.

The previous release has left the file `plain-writer` alone, so that still names the tool. The only live client is taken for one that has been
ousted, and its writes fail for good (P6, P56). With `control`, the tool ends before ash goes back."""
import socket

from rigs.core_rig import *
from rigs.releases import previous_binary

OLD = previous_binary()
def restart(host, binary): host.stop(); host.binary = binary; host.boot(); time.sleep(1); await_('the disk', lambda: show('db')['serving'])
def client(host, address):
    link = socket.create_connection((host.ip, 7600), source_address=(address, 0)); h = nbd.NBD(); h.set_export_name('follow/db'); h.connect_socket(link.detach()); return h
def write(h, byte):
    try: wait_for(h, h.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(byte * 4096)), 0), 30); wait_for(h, h.aio_flush(), 30)
    except (nbd.Error, TimeoutError) as error: return error

earlier = spawn([OLD, 'controller', '--listen', '10.9.0.100:7400', '--store', f'{ROOT}/store'], 'ctl'); sh('ip address add 10.9.0.101/24 dev switch')
ash, birch = Host('ash'), Host('birch'); await_('the hosts', lambda: sum(it['up'] for it in tw('host list')) == 2)
tw('disk create db --size 16M --host ash'); earlier.terminate(); earlier.wait(); start()
tool = client(ash, '10.9.0.101'); assert not write(tool, b'1')
if IS_CONTROL: tool.shutdown(); time.sleep(1)
restart(ash, OLD); del tool
live = client(birch, '10.9.0.100'); assert not write(live, b'2'); time.sleep(6)
restart(ash, BIN); await_('the finish', lambda: run('upgrade finish').returncode == 0); time.sleep(7)
error = write(live, b'3') and write(live, b'3')
verdict(error, f'the only client cannot write any more: {error}', 'the client writes on')
