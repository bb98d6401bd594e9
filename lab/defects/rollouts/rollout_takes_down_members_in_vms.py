"""Two of etcd's three members run in VMs that Tidewater does not manage, on ash and birch. A rollout hands both hosts out at once, and the registry loses its majority.
Each VM is played by a member at an address of its own, and by a tap that is opened as QEMU opens it.
Right: neither host is handed out until its VM has gone. With `control` the members are on other machines, and both hosts are handed out."""
import fcntl
import struct

from rigs.fleet_rig import *

sh('mount -t sysfs none /sys')
tap = os.open('/dev/net/tun', os.O_RDWR)
if not IS_CONTROL: fcntl.ioctl(tap, 0x400454ca, struct.pack('16sH22x', b'vnet0', 0x5002)); sh('ip link set vnet0 up')
for name in ('ash', 'birch', 'cedar'): add_host(name)
mount('etcd', '-t tmpfs -o size=900M none')
urls = {f'm{number}': f'http://127.0.2.{number}' for number in (1, 2, 3)}
peers = ','.join(f'{name}={url}:2380' for name, url in urls.items())
for name, url in urls.items():
    spawn(f'etcd --name {name} --data-dir {ROOT}/etcd/{name} --listen-peer-urls {url}:2380 --initial-advertise-peer-urls {url}:2380 --initial-cluster {peers} '
          f'--listen-client-urls {url}:2379 --advertise-client-urls {url}:2379')
spawn(f'{BIN} controller --listen 127.0.0.1:7400 --store etcd://127.0.2.1:2379,127.0.2.2:2379,127.0.2.3:2379'); await_hosts()
rollout = tw('rollout start --no-reboot --host ash,birch --max-out 2 --canary 0')['id']
def are_both_ready(): return all(turn(rollout, name)['state'] == 'ready' for name in ('ash', 'birch'))
is_early = until(are_both_ready, 8) and not IS_CONTROL; say(f'rollout show {rollout}')
os.close(tap); await_('both hosts to be ready', are_both_ready)
verdict(is_early, 'both hosts were handed out while those members ran there', 'the hosts were handed out with no VM')
