"""A clone of a host takes its name while the host is only cut off, if the agents listen on 0.0.0.0. The writes that one of them confirms are lost (P1).

This is the story of review 560, but ash has `--listen 0.0.0.0:7500`, so it registers as `ash:7500`. Its clone has another IP address and another
network card, but the same host name, and so passes for ash at its own address. With `identical`, the clone has the address of ash's card too.
With `control`, each listens on its own IP address."""
import os, sys, uuid
from rigs.hosts import *

def equip(host, machine_id, card):
    own = f'{ROOT}/{host.name}.machine'; os.makedirs(f'{own}/net/eth0/device'); open(f'{own}/id', 'w').write(f'{machine_id}\n')
    open(f'{own}/net/eth0/address', 'w').write(f'{card}\n'); open(f'{own}/net/eth0/addr_assign_type', 'w').write('0\n')
    host.prefix = ['unshare', '--mount', '--uts', 'sh', '-c', f'hostname ash && mount --bind {host.dir} {ash.dir} && mount --bind {own}/id /etc/machine-id && mount --bind {own}/net /sys/class/net && exec "$@"', 'sh']
    ip = host.ip if 'control' in sys.argv else '0.0.0.0'
    host.command = lambda role: [*host.prefix, BIN, *f'agent --name ash --rack north --data {ash.dir}/agent --listen {ip}:7500 --nbd {ip}:7600'.split()]

ctl = Host('ctl', 'controller', '64M'); ash, birch = (Host(name, size='128M') for name in ('ash', 'birch'))
open(f'{ROOT}/hosts', 'w').write(f'127.0.0.1 localhost\n{ash.ip} ash\n'); sh(f'mount --bind {ROOT}/hosts /etc/hosts')
machine_id = uuid.uuid4().hex; equip(ash, machine_id, '52:54:00:00:00:01')
start_all(); create(ash); guest = ash.connect(); time.sleep(3)
ash.drop(ctl, birch); assert until(lambda: not next(host for host in tw('host list') if host['name'] == 'ash')['up'])
ash.save_device()
clone = Host('clone', size='128M'); sh(f'umount {clone.dir}; cp --sparse=always {ash.dir}.old {clone.dir}.dev'); clone.mount(clone.dir)
equip(clone, machine_id, '52:54:00:00:00:01' if 'identical' in sys.argv else '52:54:00:00:00:02')
clone.start(); assert until(lambda: clone.running['agent'].poll() == 2 or clone.read() == OLD, 60)
assert finish(guest, send(guest, NEW, 0), 30)
is_stale, has_written = clone.read() == OLD, clone.write(OTHER, 1)
ash.reconnect(); time.sleep(15)
def state(): return '; '.join(f'{it.name} reads {it.read(0), it.read(1)}' for it in (ash, clone)) + f', and the alerts are {alerts()}'
print('with both heard,', state())
clone.kill(); until(lambda: ash.read(), 30)
verdict(is_stale or has_written, f'the clone read old data: {is_stale}, and confirmed a write: {has_written}. Once it is off, {state()}', f'the clone was turned away, and {state()}')
