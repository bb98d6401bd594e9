"""A host is cloned together with its memory, and the clone's agent is restarted with another address and network card. It takes the name, and both confirm writes (P1).

Such a clone has its original's boot id, and its data directory has the same device and inode. To imitate that on one kernel, the two share the top of `--data`,
the original's lock on it is released, and the clone has copies of its own below it. With `control`, the clone has booted anew."""
import ctypes, os, sys
from rigs.hosts import *

def equip(host, card, mounts=''):
    own = f'{ROOT}/{host.name}.net'; os.makedirs(f'{own}/eth0/device')
    open(f'{own}/eth0/address', 'w').write(f'{card}\n'); open(f'{own}/eth0/addr_assign_type', 'w').write('0\n')
    prefix = ['unshare', '--mount', 'sh', '-ec', f'{mounts} mount --bind {own} /sys/class/net; exec "$@"', 'sh']
    host.command = lambda role: [*prefix, BIN, *f'agent --name ash --rack north --data {data} --listen {host.ip}:7500 --nbd {host.ip}:7600'.split()]
def release_lock(pid):
    PIDFD_GETFD = 438
    for link in glob.glob(f'/proc/{pid}/fd/*'):
        if os.path.realpath(link) == data:
            descriptor = ctypes.CDLL(None).syscall(PIDFD_GETFD, os.pidfd_open(pid), int(os.path.basename(link)), 0)
            if descriptor >= 0: fcntl.flock(descriptor, fcntl.LOCK_UN); os.close(descriptor)

ctl = Host('ctl', 'controller', '64M'); ash, birch = (Host(name, size='128M') for name in ('ash', 'birch'))
data = f'{ash.dir}/agent'; equip(ash, '52:54:00:00:00:01')
start_all(); create(ash); guest = ash.connect(); time.sleep(3)
ash.drop(ctl, birch); assert until(lambda: not next(host for host in tw('host list') if host['name'] == 'ash')['up'])
ash.save_device(); release_lock(ash.running['agent'].pid)
clone = Host('clone', size='128M'); sh(f'umount {clone.dir}; cp --sparse=always {ash.dir}.old {clone.dir}.dev; cat /proc/sys/kernel/random/uuid > {ROOT}/boot'); clone.mount(clone.dir)
reboot = f'mount --bind {ROOT}/boot /proc/sys/kernel/random/boot_id;' * ('control' in sys.argv)
own_memory = f'mount --rbind {ROOT} /mnt; mount -t tmpfs none /dev/shm; mkdir -p {ROOT}; mount --rbind /mnt {ROOT};'
equip(clone, '52:54:00:00:00:02', f'{reboot} {own_memory} mount --bind {clone.dir}/agent/copies {data}/copies;')
clone.start(); assert until(lambda: clone.running['agent'].poll() is not None or clone.read() == OLD, 60), clone.log('agent')
assert clone.running['agent'].poll() is None or 'may be a copy' in clone.log('agent'), clone.log('agent')
assert finish(guest, send(guest, NEW, 0), 30)
is_stale, has_written = clone.read() == OLD, clone.write(OTHER, 1)
verdict(is_stale or has_written, f'the original confirmed a write. The clone then read old data: {is_stale}, and confirmed a write: {has_written}', 'the clone was turned away')
