"""QEMU uses the plain export `follow/db` with `reconnect-delay`. It has written and zeroed, and has not flushed, when the owner loses power.
It reconnects, and must either get an error or find all that it wrote. It needs exports_rig.py.

    own       it uses the plain export `db`
    control   it uses an attachment's export"""
from rigs.exports_rig import *

# isort: split
import fcntl
import struct


def mount(): sh('mount -o loop,commit=300 ash.device ash')
sh('mkdir ash && truncate -s 600M ash.device && mkfs.ext4 -q -b 4096 ash.device'); mount(); mounts.append('ash')
site = Site('ash'); tw('disk create db --size 16M --host ash'); plain = f'nbd://{site.ip("ash")}:7600/follow/db'
sh(f"qemu-io -f raw -c 'write -P 9 1M 8k' -c flush {plain}")
export = tw('disk attach db --host ash')['nbd_export'] if IS_CONTROL else 'db' if 'own' in sys.argv else 'follow/db'
options = f'driver=nbd,server.type=inet,server.host={site.ip("ash")},server.port=7600,export={export},reconnect-delay=10,discard=unmap'
guest = sp.Popen(['timeout', '90', 'stdbuf', '-oL', 'qemu-io', '-t', 'writeback', '--image-opts', options], stdin=sp.PIPE, stdout=sp.PIPE, stderr=sp.STDOUT, text=True, bufsize=1)
atexit.register(guest.terminate); sh('sync -f ash')
for command in 'write -P 1 36k 4k', 'write -z 1M 4k', 'write -z -u 1028k 4k': guest.stdin.write(command + '\n'); next(line for line in guest.stdout if 'ops;' in line)
root = os.open(f'{ROOT}/ash', os.O_RDONLY); site.daemons['ash'].send_signal(signal.SIGSTOP)
fcntl.ioctl(root, 0x8004587d, struct.pack('I', 2)); os.close(root)  # EXT4_IOC_SHUTDOWN, which writes nothing more.
site.end('ash'); await_('the unmount', lambda: not sh('umount ash', False).returncode); mount(); site.start('ash')
await_('the disk', lambda: not sh(f"timeout 10 qemu-io -r -f raw -c 'read 36k 4k' {plain}", False).returncode)
said = guest.communicate('flush\nread -P 1 36k 4k\nread -P 0 1M 8k\n')[0]
has_error = 'read failed' in said
assert has_error or said.count('ops;') == 2, said
verdict('Pattern verification failed' in said, 'the client has flushed with no error, and reads old data where it wrote', 'the client has had an error' if has_error else 'the client finds its writes')
