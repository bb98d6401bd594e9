"""A host has two drives. `evacuate --drive` relocates a disk from the sound one to the other, which dies just before the commit. The old directory is whole and still is the copy, but the agent
does not open it, because it cannot delete the draft on the dead drive. The disk stays down. The alert names no drive, and advises recovering an older disk.
The disk must be served from the sound drive (P163, P76).

    control   the drive dies earlier in the relocation"""
from rigs.core_rig import *

# isort: split
import glob

ash, gate = Host('ash', more=['ext4']), Host('gate'); second = ash.more[0]
start(); tw('host cordon gate'); on_first_drive(ash, 'disk create db --size 16M --host ash'); data = fill(gate.connect('follow/db'), 16); time.sleep(2)
second.drive['delay_micros'] = 20000
tw(f'evacuate --host ash --drive {ash.dir}')
assert until(lambda: glob.glob(f'{second.dir}/copies/*/{"image.new" if IS_CONTROL else "arriving.part"}'), 60, 0.002)
second.drive['bad_end'] = 1 << 40; time.sleep(5)
found = read_disk(gate, 'follow/db', 45); say(run('alerts').said); say('drives:', [(it['copies'], it['problem']) for it in drives(ash)])
verdict(found != data, f'a disk on a sound drive has been down for 50 s. Alerts: {alerts()}', 'the disk is served from the old drive')
