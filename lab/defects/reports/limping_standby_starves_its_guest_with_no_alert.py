#!/usr/bin/python3 -B
"""A guest flushes after each write, as a database does. The drive of its sync standby begins to limp, at 6 writes a second, but answers each in time.
The guest keeps about a hundredth of its rate although its owner is healthy. The standby stays in sync, and no alert fires.
Right: within 150 s an alert fires, or the guest has a tenth of its rate again for 10 s. With `control` the drive stays healthy.
It needs gcc and /dev/fuse, for the drive of rigs/drive.py."""
from rigs.cluster import *

os.environ['DRIVE_INSIDE'] = '1'
import random

from rigs.drive import Drive

drive = Drive('birch', '1G'); atexit.register(stop_all); atexit.register(drive.__setitem__, 'delay_micros', 0); os.symlink(drive.dir, f'{ROOT}/birch')
agent('ash', size='500M'); agent('birch'); start(); create('db', 'ash', 16); protect('db', 'birch'); guest = connect('db')
def commits(seconds):
    "How many writes the guest makes and flushes in a second. It wants 200."
    began, count = time.monotonic(), 0
    while (last := time.monotonic()) < began + seconds:
        guest.pwrite(os.urandom(4096), random.randrange(16 * 256) * 4096); guest.flush(); count += 1; time.sleep(max(0, last + 1 / 200 - time.monotonic()))
    return count / (last - began)
def alerts(): return {it['kind'] for it in json.loads(run('alerts --json').stdout)}
healthy, before, rates = commits(5), alerts(), []
if healthy < 50: cannot(f'the guest makes only {healthy:.0f} commits a second with healthy drives')
if not IS_CONTROL: drive['delay_micros'] = 1000000 // 6
def outcome():
    rates.append(commits(1))
    return ', '.join(alerts() - before) or len(rates) >= 10 and min(rates[-10:]) > healthy / 10 and 'the guest goes on'
noticed = until(outcome, 150)
state = f'{healthy:.0f} commits a second became {sum(rates[-10:]) / len(rates[-10:]):.1f}'
verdict(not noticed, f'{state} for 150 s, the standby is shown as {(show("db")["standby"] or {}).get("state")}, and no alert has fired', f'{noticed} ({state})')
