"""A standby's drive is not mounted when its agent starts. `standby_reseeding` then says that the standby has lost its point and must be seeded again, although it has not (P87).

    control   the drive is there"""
import glob, os, sys
from rigs.hosts import *

ctl = Host('ctl', 'controller', '64M'); ash, birch = Host('ash', size='128M'), Host('birch', size='256M', drives=1)
drive = birch.mounts[1]
sh(f'fallocate -l 64M {birch.dir}/ballast'); start_all()
assert until(lambda: [d['id'] is not None for d in tw('host drives birch')] == [True, True], 20), tw('host drives birch')
tw('disk create db --size 4M --host ash'); assert ash.write(OLD, export='db', wait=20); protect(birch)
assert glob.glob(f'{drive}/tidewater/copies/*/image.raw'), 'the standby is not on the second drive'
birch.kill()
if 'control' not in sys.argv: sh(f'umount -l {drive}')
birch.start()
verdict(until(lambda: 'standby_reseeding' in alerts(), 10), 'the standby is said to have lost its point', f'these fire: {alerts()}')
