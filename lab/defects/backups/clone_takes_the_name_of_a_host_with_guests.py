"""The sequel to hosts/replaced_host_at_its_own_address_takes_its_name_back.py with `cloned`. The new ash has never owned a disk, but it has a guest whose disk is on birch.
The old machine is powered on while the new one is cut off from the controller. It takes the name back, the new ash's agent stops, and that guest loses its disk.

    control   the new ash owns the disk"""
import os, sys, uuid
from rigs.controllers import *
start('birch'); relay = HttpRelay(); open(f'{ROOT}/machine', 'w').write(uuid.uuid4().hex + '\n')
def boot(data, n, *options):
    open(f'{ROOT}/{data}.boot', 'w').write(f'{uuid.uuid4()}\n')
    own_ids = f'mount --bind {ROOT}/machine /etc/machine-id && mount --bind {ROOT}/{data}.boot /proc/sys/kernel/random/boot_id && exec "$@"'
    return spawn(['unshare', '--mount', 'sh', '-c', own_ids, 'sh', BIN, 'agent', '--name', 'ash', '--rack', 'rash', '--data', f'{ROOT}/{data}',
                  '--listen', f'{IP}:750{n}', '--advertise', f'{IP}:7502', '--nbd', f'{IP}:760{n}', *options], data)
old = boot('old-ash', 1); hosts_up('ash'); kill(old); await_down('ash')
new = boot('new-ash', 2, '--controller', relay.address); agents['ash'] = dict(n=2, p=new); hosts_up('ash')
tw(f'disk create db --size 16M --host {"ash" if "control" in sys.argv else "birch"}')
guest = conn('ash', tw('disk attach db --host ash')['nbd_export']); guest.pwrite(b'1' * 4096, 0, nbd.CMD_FLAG_FUA); time.sleep(2)
relay.on_request = lambda line: 'hold'
await_down('ash'); old = boot('old-ash', 1)
assert until(lambda: old.poll() is not None or tw('host list')[0]['up'], 30, 0.2), log('old-ash')
relay.on_request = lambda line: None
if old.poll() is None: until(lambda: new.poll() is not None, 20, 0.2)
try: guest.pwrite(b'2' * 4096, 0, nbd.CMD_FLAG_FUA); has_written = True
except nbd.Error: has_written = False
state = f'exit codes: the old machine {old.poll()}, the new one {new.poll()}. The guest writes: {has_written}'
verdict(old.poll() != 2 or not has_written, f'the machine that was replaced has taken its name back; {state}', state)
