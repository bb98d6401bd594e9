"""A patch breaks the mounting of each host's only data drive, as a kernel without its driver would. The agent makes a new --data under the
bare mount point, and takes the host's name. The rollout calls the canary `done`, patches every other host too, puts all disks on the root
file systems, and completes with no alert. Once the drives are mounted again, every disk is `copy_missing`.
Right: a host that comes back with another data directory is not back, so the rollout goes no further than its canary."""
from rigs.hosts_rig import *

for name in 'abc': drive(name); agent(name)
start()
for name in 'abc':
    create(name, name); link = connect(follow(name, name)); link.pwrite(os.urandom(8 * MIB), 0); link.flush(); link.shutdown()
rollout = tw('rollout start --no-reboot --all --max-out 1')['id']
def having(state): return [it['name'] for it in tw(f'rollout show {rollout}')['hosts'] if it['state'] == state]
for _ in 'abc':
    name = await_('a ready host', lambda: having('ready'))[0]
    tw(f'rollout take {rollout} --host {name}'); stop(name); sh(f'umount {name}')
    if IS_CONTROL: sh(f'mount -o loop {name}.img {name}')
    agent(name); run(f'rollout done {rollout} --host {name}')
    if not until(lambda: name in having('done'), 30): verdict(IS_CONTROL or having('done'), f'{name} is not done, and {having("done")} are', f'{name} is not done without its drive')  # noqa: B023
until(lambda: tw(f'rollout show {rollout}')['state'] == 'completed', 30)
state, kinds = tw(f'rollout show {rollout}')['state'], [it['kind'] for it in alerts()]
for name in 'abc':
    stop(name); sh(f'mountpoint -q {name} || mount -o loop {name}.img {name}'); agent(name)
time.sleep(15)
later = [it['kind'] for it in alerts()]
verdict(not IS_CONTROL or later, f'all three hosts were done without their drives, and the rollout is {state} with the alerts {kinds}. With the drives mounted again: {later}', f'the rollout is {state}')
