"""QEMU uses the plain export `follow/db` with `reconnect-delay`, against the manual. It has an unflushed write when the owner loses power.
It reconnects, and its flush must not succeed. It needs exports_rig.py.

    control   it uses an attachment's export"""
from exports_rig import *

# isort: split
import fcntl
import struct


def mount(): sh('mount -o loop,commit=300 ash.device ash')
sh('mkdir ash && truncate -s 600M ash.device && mkfs.ext4 -q -b 4096 ash.device'); mount(); mounts.append('ash')
site = Site('ash'); tw('disk create db --size 16M --host ash')
export = tw('disk attach db --host ash')['nbd_export'] if IS_CONTROL else 'follow/db'
options = f'driver=nbd,server.type=inet,server.host={site.ip("ash")},server.port=7600,export={export},reconnect-delay=10'
guest = sp.Popen(['timeout', '90', 'stdbuf', '-oL', 'qemu-io', '-t', 'writeback', '--image-opts', options], stdin=sp.PIPE, stdout=sp.PIPE, stderr=sp.STDOUT, text=True, bufsize=1)
atexit.register(guest.terminate); sh('sync -f ash')
guest.stdin.write('write -P 1 36k 4k\n'); next(line for line in guest.stdout if 'ops;' in line)
root = os.open(f'{ROOT}/ash', os.O_RDONLY); site.daemons['ash'].send_signal(signal.SIGSTOP)
fcntl.ioctl(root, 0x8004587d, struct.pack('I', 2)); os.close(root)  # EXT4_IOC_SHUTDOWN, which writes nothing more.
site.end('ash'); await_('the unmount', lambda: not sh('umount ash', False).returncode); mount(); site.start('ash')
await_('the loss', lambda: not sh(f"timeout 10 qemu-io -r -f raw -c 'read -P 0 36k 4k' nbd://{site.ip('ash')}:7600/follow/db", False).returncode)
said = guest.communicate('flush\nread -P 0 36k 4k\n')[0]
verdict('ops;' in said and 'failed' not in said, 'the client has flushed with no error, and reads zeroes where it wrote', 'the client has had an error')
