"""A standby's drive is not mounted when its agent starts. `standby_reseeding` then says that the standby has lost its point and must be seeded again, although it has not (P87).

    control   the drive is there"""
from operator_rig import *
drive = f'{ROOT}/second'; os.mkdir(drive)
start_controller(); start_agent('ash'); start_agent('birch', '--drive', drive); hosts_up('ash', 'birch')
assert until(lambda: [d['id'] is not None for d in tw('host drives birch')] == [True, True], 20), tw('host drives birch')
for disk in 'abcdefghijklmnopqrst':
    tw(f'disk create {disk} --size 1G --host ash'); put(disk, b'\1' * (16 << 20)); protect(disk, 'birch')
    if glob.glob(f'{drive}/copies/*/image.raw'): break
assert glob.glob(f'{drive}/copies/*/image.raw'), 'no standby is on the second drive'
kill('birch')
if not CONTROL: os.rename(drive, f'{drive}.away'); os.mkdir(drive)
start_agent('birch')
verdict(until(lambda: 'standby_reseeding' in alerts(), 10, 0.2), 'the standby is said to have lost its point', f'these fire: {alerts()}')
