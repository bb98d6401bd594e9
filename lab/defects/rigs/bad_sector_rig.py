"""db is on ash, whose drive can get a bad sector, and has a sync standby on birch. It builds on rigs/mirrors.py, and needs gcc and /dev/fuse."""
import sys

from rigs.bad_sectors import Drive, make_unreadable
from rigs.mirrors import *

IS_CONTROL, AT = 'control' in sys.argv, 2 * MIB
def say(line, seconds=40):
    done = sp.run(['timeout', str(seconds), BIN, *line.split()], env=ENV, capture_output=True, text=True)
    print(f'$ tidewater {line}  # exits {done.returncode}\n{(done.stdout + done.stderr).replace(ROOT, "").rstrip()}', flush=True); return done
drive = Drive('ash'); start(names=('ash', 'birch', 'cedar'))
tw('disk create db --size 16M --host ash'); data = fill('ash', 'db', 16 * MIB); tw('standby add db --to birch --sync'); current('db')
if not IS_CONTROL: make_unreadable(drive, path_of('db', 'ash'), AT)
if not IS_CONTROL and 'unnoticed' not in sys.argv:
    run('disk verify db'); assert until(lambda: 'copy_error' in alerts(), 20); current('db'); say('alerts')
