#!/usr/bin/python3 -B
"""One bit of a sync standby's image flips on its drive, under the file system. The owner is healthy, and its host is evacuated. The standby is promoted without
being compared, so the guest now reads the flipped bit. The new standby is seeded from it, `disk verify` exits 0, and no alert fires.
Right: the guest still reads what it wrote, whether the evacuation ends or stops, or else an alert or `disk verify` tells of the difference.
With `control` no bit flips. It needs gcc and /dev/fuse, for the drive of rigs/drive.py."""
from rigs.cluster import *

os.environ['DRIVE_INSIDE'] = '1'
from rigs.drive import Drive

drive = Drive('birch', '1G'); atexit.register(stop_all); os.symlink(drive.dir, f'{ROOT}/birch')
agent('ash', size='500M'); agent('birch'); agent('cedar', size='500M'); start(); create('db', 'ash', 4); protect('db', 'birch')
guest, path, AT = connect('db'), image('db', 'standby'), 900 * 4096 + 99; data = guest.pread(4 * MIB, 0)
def stored():
    with open(path, 'rb', 0) as file: os.fsync(file); os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED); return os.pread(file.fileno(), 1, AT)[0]
def alerts(): return {it['kind'] for it in json.loads(run('alerts --json').stdout)}
tw('disk verify db'); time.sleep(6); await_("the standby's image", lambda: stored() == data[AT]); before = alerts()
if not IS_CONTROL:
    with open(drive.file, 'r+b', 0) as file:
        place = drive.place(path, AT - 99); block = bytearray(os.pread(file.fileno(), 4096, place)); block[99] ^= 4; os.pwrite(file.fileno(), block, place); os.fsync(file)
    if stored() != data[AT] ^ 4: cannot('the bit did not flip')
evacuation = run('evacuate --host ash --wait', 60)
if IS_CONTROL and evacuation.returncode: cannot(evacuation.said)
if guest.pread(4 * MIB, 0) == data: verdict(False, '', f'the guest reads what it wrote, and the evacuation exits {evacuation.returncode}')
until(lambda: (show('db')['standby'] or {}).get('state') == 'current', 30)
verification = run('disk verify db'); noticed = ', '.join(until(lambda: alerts() - before, 15))
if verification.returncode and not noticed and 'differ' not in verification.said: cannot(verification.said)
verdict(not noticed and not verification.returncode,
        f"the evacuation exits {evacuation.returncode}, the guest of a healthy disk now reads its standby's flipped bit, `disk verify` exits 0, and no alert has fired", noticed or verification.said)
