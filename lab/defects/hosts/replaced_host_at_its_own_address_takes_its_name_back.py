"""ash dies, and a new machine is installed under its name and at its address. The old one is powered on again while the new one is cut off from the controller.
It takes the name back, and the new ash's agent stops when it is next heard, so that its guest loses its disk. Each machine has its own ids of its installation and
of its boot. Two processes cannot listen at one address, so both only advertise it.

With `cloned`, both were installed from an image that has its machine id in it."""
import uuid
from rigs.controllers import *
controller()
relay, SHARED_ID = HttpRelay(), uuid.uuid4().hex
def start(data, n, *options):
    if not os.path.exists(f'{ROOT}/{data}.machine'): open(f'{ROOT}/{data}.machine', 'w').write((SHARED_ID if 'cloned' in sys.argv else uuid.uuid4().hex) + '\n')
    open(f'{ROOT}/{data}.boot', 'w').write(f'{uuid.uuid4()}\n')
    own_ids = f'mount --bind {ROOT}/{data}.machine /etc/machine-id && mount --bind {ROOT}/{data}.boot /proc/sys/kernel/random/boot_id && exec "$@"'
    return spawn(['unshare', '--mount', 'sh', '-c', own_ids, 'sh', BIN, 'agent', '--name', 'ash', '--rack', 'rash', '--data', f'{ROOT}/{data}',
                  '--listen', f'{IP}:750{n}', '--advertise', f'{IP}:7502', '--nbd', f'{IP}:760{n}', *options], data)
old = start('old-ash', 1); hosts_up('ash'); kill(old); await_down('ash')
new = start('new-ash', 2, '--controller', relay.address); agents['ash'] = dict(n=2, p=new); hosts_up('ash')
tw('disk create db --size 16M --host ash'); write('ash', 'follow/db', 0x55)
relay.on_request = lambda line: 'hold'
await_down('ash')
old = start('old-ash', 1)
assert until(lambda: old.poll() is not None or tw('host list')[0]['up'], 30, 0.2), log('old-ash')
relay.on_request = lambda line: None
if old.poll() is None: until(lambda: new.poll() is not None, 20, 0.2)
else: hosts_up('ash')
state = f'exit codes: the old machine {old.poll()}, the new one {new.poll()}'
verdict(old.poll() != 2 or new.poll() is not None or read('ash', 'db') != 0x55, f'the machine that was replaced has taken its name back; {state}', state)
