"""A host has two drives. `evacuate --drive` relocates a disk from the sound one to the other, which hangs as the last round is copied. The guest then hangs for as long as that drive does,
although its own drive has every write and works. Cancelling the evacuation does not help. The agent must give the relocation up and serve from the old drive (P163, P27, P76).

    control   the drive hangs earlier in the relocation"""
from rigs.core_rig import *

# isort: split
import glob

ash, gate = Host('ash', more=['ext4']), Host('gate'); second = ash.more[0]
start(); await_('both drives', lambda: sum(bool(it['id']) for it in drives(ash)) == 2)
tw('host cordon gate'); tw(f'host cordon ash --drive {second.dir}'); tw('disk create db --size 16M --host ash'); tw(f'host uncordon ash --drive {second.dir}')
guest = gate.connect('follow/db'); fill(guest, 16); assert image('db', 'ash').startswith(ash.dir + '/'); time.sleep(2)
second.drive['delay_micros'] = 20000
evacuation = tw(f'evacuate --host ash --drive {ash.dir}')['id']
assert until(lambda: glob.glob(f'{second.dir}/copies/*/image.{"new" if IS_CONTROL else "raw"}'), 60, 0.002)
second.drive['hung'] = 1; began = time.time(); cookie = guest.aio_pread(nbd.Buffer(4096), 0)
is_served = drive.finish(guest, cookie, 30); say('alerts:', run('alerts').said); say(run(f'evacuation show {evacuation}').said)
if not is_served: say('cancel exits', run(f'evacuation cancel {evacuation}').returncode); is_served = drive.finish(guest, cookie, 30)
verdict(not is_served, f'a read has waited {time.time() - began:.0f} s for a drive that the disk is not on. Alerts: {alerts()}', 'the guest is served from the old drive')
