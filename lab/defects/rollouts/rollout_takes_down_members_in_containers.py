"""Two of etcd's three members run on ash and birch, in containers that have addresses of their own. A rollout hands both hosts out at once.
Each host has its own processes and its own boot. Right: the second is handed out only once the first is done.
With `control` the members are on other machines, and both hosts are handed out."""
import uuid

from rigs.fleet_rig import *

enter, inside = network(['m1', 'm2', 'm3']), {}
ENV['TIDEWATER_CONTROLLER'] = '127.0.0.1:7400'
for number, name in enumerate(('ash', 'birch'), 1):
    sh(f'echo {uuid.uuid4()} >{name}.boot')
    boot = f"""sh -c 'mount --bind {name}.boot /proc/sys/kernel/random/boot_id && touch {name}.on && until [ -e booted ]; do sleep .1; done && exec "$@"' -"""
    machine = agent(name, size='200M', prefix=f'unshare --pid --kill-child --mount-proc {boot}').pid
    await_('the machine', lambda name=name: os.path.exists(f'{ROOT}/{name}.on'))
    if not IS_CONTROL: inside[f'm{number}'] = f'--pid=/proc/{machine}/ns/pid_for_children'
mount('etcd', '-t tmpfs -o size=900M none')
urls = {f'm{number}': f'http://10.9.0.{number}' for number in (1, 2, 3)}
peers = ','.join(f'{name}={url}:2380' for name, url in urls.items())
for name, url in urls.items():
    spawn(f'{enter[name]} {inside.get(name, "")} etcd --name {name} --data-dir {ROOT}/etcd/{name} --listen-peer-urls {url}:2380 --initial-advertise-peer-urls {url}:2380 '
          f'--initial-cluster {peers} --listen-client-urls {url}:2379 --advertise-client-urls {url}:2379')
await_('the members', lambda: len(os.listdir(f'{ROOT}/etcd')) == 3); sh('touch booted')
spawn(f'{BIN} controller --listen 127.0.0.1:7400 --store etcd://10.9.0.1:2379,10.9.0.2:2379,10.9.0.3:2379'); await_hosts()
rollout = tw('rollout start --host ash,birch --max-out 2 --canary 0 --no-reboot')['id']
def ready(): return [it['name'] for it in tw(f'rollout show {rollout}')['hosts'] if it['state'] == 'ready']
await_('a host to be ready', ready)
if until(lambda: len(ready()) == 2, 8): verdict(not IS_CONTROL, 'both hosts were handed out while those members ran there', 'both hosts were handed out')
for _ in hosts: tw(f'rollout done {rollout} --host {await_("a host to be ready", ready)[0]}')
await_('the end', lambda: state_of(rollout) == 'completed')
verdict(IS_CONTROL, 'hosts with no member waited for each other', 'the hosts were handed out one at a time')
