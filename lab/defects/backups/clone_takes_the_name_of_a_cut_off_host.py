"""A clone of a host takes its name while the host is only cut off, and the writes that the host confirms meanwhile are lost (P1).

ash is cut off from the cluster, and its guest goes on. A snapshot of ash is booted on another machine, which has another address and another
network card, but the same machine id. The clone gets the name and serves the disk. When ash is heard again, its agent is told to stop.
With `cardless`, neither has a network card of its own, as in two containers. With `control`, the clone has another machine id."""
import os, sys, uuid
from rigs.hosts import *

def equip(host, machine_id, card):
    own = f'{ROOT}/{host.name}.machine'; os.makedirs(f'{own}/net'); open(f'{own}/id', 'w').write(f'{machine_id}\n')
    if 'cardless' not in sys.argv:
        os.makedirs(f'{own}/net/eth0/device'); open(f'{own}/net/eth0/address', 'w').write(f'{card}\n'); open(f'{own}/net/eth0/addr_assign_type', 'w').write('0\n')
    host.prefix = ['unshare', '--mount', 'sh', '-c', f'mount --bind {own}/id /etc/machine-id && mount --bind {own}/net /sys/class/net && exec "$@"', 'sh']

ctl = Host('ctl', 'controller', '64M'); ash, birch = (Host(name, size='128M') for name in ('ash', 'birch'))
machine_id = uuid.uuid4().hex; equip(ash, machine_id, '52:54:00:00:00:01')
start_all(); create(ash); guest = ash.connect(); time.sleep(3)
ash.drop(ctl, birch); assert until(lambda: not next(host for host in tw('host list') if host['name'] == 'ash')['up'])
ash.save_device()
clone = Host('clone', size='128M'); sh(f'umount {clone.dir}; cp --sparse=always {ash.dir}.old {clone.dir}.dev'); clone.mount(clone.dir)
equip(clone, uuid.uuid4().hex if 'control' in sys.argv else machine_id, '52:54:00:00:00:02')
clone.command = lambda role: ['ash' if word == 'clone' else word for word in Host.command(clone, role)]
clone.start(); assert until(lambda: clone.running['agent'].poll() == 2 or clone.read() == OLD, 60)
assert finish(guest, send(guest, NEW, 0), 30)
ash.reconnect(); hosts_up(ash)
assert until(lambda: birch.read(export='follow/db'), 60)
verdict(birch.read(export='follow/db', wait=30) != NEW, f'a confirmed write is lost, and the alerts are {alerts()}', 'the clone was turned away')
