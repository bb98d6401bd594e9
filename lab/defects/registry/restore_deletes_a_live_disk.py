"""The registry is backed up while a disk is being created on ash, so that its record has no epoch yet. The disk later moves to birch, and
then to cedar. Ash is switched off. The registry is restored while cedar cannot reach the controller, and the operator gives the command that
the alert names. The leader then takes the record for a creation that has failed, and deletes the disk, which nobody had asked for.
The planner must look within 100 ms of the roll call. A held move of another disk in the backup makes it do so. With `alone` there is no such
move, and the planner has to look by chance. With `control`, the backup is taken just after the creation."""
from rigs.loopback import *
begin('ash', 'birch', 'cedar')
if 'alone' not in sys.argv: tw('disk create other --size 16M --host ash'); tw('move start other --to birch --hold')
relays['ash'].cut(); creating = spawn([BIN, *'disk create db --size 16M --host ash'.split()], 'create')
time.sleep(1); backup = back_up(); relays['ash'].release(); assert creating.wait() == 0
if 'control' in sys.argv: backup = back_up('later')
tw('move start db --to birch --wait'); tw('move start db --to cedar --wait')
guest = connect('cedar', 'follow/db'); assert writes(guest, NEW); time.sleep(1)
kill('ash'); relays['cedar'].cut(); restore(backup); lose_what_is_held(relays['cedar']); relays['cedar'].cut(); start_controller()
def command(): return [a['command'] for a in tw('alerts') if a['kind'] == 'disk_waiting']
assert until(command, 30); print(command()[0]); run(command()[0].removeprefix('tidewater ')); time.sleep(4)
assert controller_process().poll() is None, 'the controller has ended'
def listed(): return [d['name'] for d in tw('disk list')]
print('disks after the waiver:', listed(), '| the guest can write:', writes(guest, NEW))
lose_what_is_held(relays['cedar']); hosts_up('cedar')
is_served = until(lambda: reads(connect('cedar', 'follow/db')) == NEW and 'db' in listed(), 15, 0.5); time.sleep(3)
is_served = is_served and reads(connect('cedar', 'follow/db')) == NEW
images = {host: [open(path, 'rb').read(1)[0] for path in glob.glob(f'{ROOT}/{host}/copies/*/image.raw')] for host in ('birch', 'cedar')}
state = f'disks {listed()}; its guest can write: {writes(guest, NEW)}; images {images}; alerts {alerts()}'
for alert in tw('alerts'): print(' ', alert['kind'], alert['message'])
if not is_served: print('disk recover: exit', run('disk recover db --as saved --from cedar').returncode, 'and it reads', reads(connect('cedar', 'saved')))
verdict(not is_served, f'the owner is back, and a disk that nobody deleted is gone: {state}', state)
