#!/usr/bin/python3 -B
"""The drive of a sync standby hangs, and the owner's host is evacuated. The promotion waits for its comparison for good, and `--give-up` never runs out.
Right: the disk is copied to another host, as it is if a destination's drive hangs during any other move.
With `owner` it is the owner's drive that hangs, under an idle guest. No move can end then, so it is right if an alert fires within 90 s.
With `control` no drive hangs. It needs gcc and /dev/fuse, for the drive of rigs/drive.py."""
from rigs.cluster import *

os.environ['DRIVE_INSIDE'] = '1'
from rigs.drive import Drive

ROLE, HOST = ('owner', 'ash') if 'owner' in sys.argv else ('standby', 'birch')
drive = Drive(HOST, '1G'); atexit.register(stop_all); atexit.register(drive.__setitem__, 'hung', 0); os.symlink(drive.dir, f'{ROOT}/{HOST}')
for name in ('ash', 'birch', 'cedar'): agent(name, size=None if name == HOST else '500M')
start(); create('db', 'ash', 8); protect('db', 'birch'); time.sleep(7)
with open(image('db', ROLE), 'rb', 0) as file: os.fsync(file); os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
if not IS_CONTROL:
    flushes, drive['hung'] = drive['flushes'], 1
    spawn(f'dd if=/dev/zero of={drive.dir}/other count=1 conv=fsync'); await_('a flush', lambda: drive['flushes'] > flushes)
order = tw('evacuate --host ash')['id']
if (move := tw('move list')[0])['to'] != 'birch': cannot(f'the standby was not chosen: {move}')
def has_ended(): return tw(f'evacuation show {order}')['state'] == 'completed'
def has_alert(): return ROLE == 'owner' and json.loads(run('alerts --json').stdout)
is_right = until(lambda: has_ended() or has_alert(), 90)
verdict(not is_right, f"after 90 s the move still says: {tw('move list')[-1]['waiting']}. {run('alerts').said}", f"the disk is on {show('db')['owner']}. {run('alerts').said}")
