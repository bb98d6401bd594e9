"""A host has two drives. `evacuate --drive` relocates a disk to the other one, which hangs. Another host has room. The evacuation stays `running`, lists nothing as blocked, and no alert fires.
It must go elsewhere, or `drive_unavailable` must name the hung drive (P29, P87, P188).

    control   the drive fails its writes instead, and the disk goes to the other host"""
from rigs.core_rig import *

# isort: split
import glob

ash, birch = Host('ash', more=['ext4']), Host('birch'); second = ash.more[0]
start(); on_first_drive(ash, 'disk create db --size 200M --host ash'); fill(birch.connect('follow/db'), 200); time.sleep(2)
evacuation = tw(f'evacuate --host ash --drive {ash.dir}')['id']
assert until(lambda: glob.glob(f'{second.dir}/copies/*/image.new'), 60, 0.002)
second.drive['bad_end' if IS_CONTROL else 'hung'] = 1 << 40 if IS_CONTROL else 1
def has_news(): return (it := tw(f'evacuation show {evacuation}'))['state'] != 'running' or it['blocked'] or set(alerts()) - {'drive_slow'}
is_noticed = until(has_news, 100, 1); say(run(f'evacuation show {evacuation}').said, [it['problem'] for it in drives(ash)])
verdict(not is_noticed, f'a drive has hung for 100 s, and the evacuation still waits for it. Alerts: {alerts()}', f'it is noticed. Alerts: {alerts()}')
