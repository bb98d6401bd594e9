"""One bit flips in one copy of a disk, while another copy is sound. A plain command or a restart then lets the damage win, with no alert.

- `back`: the disk has moved, and its new owner is damaged. A move back overwrites the sound stale copy.
- `resync`: the owner is damaged. Its standby's agent is stopped, its files get a `chown`, and it is started. The standby is overwritten.
- `promote`: the standby is damaged. `standby promote` takes the disk from its live, sound owner, and the guest reads the damage.

For the first two it would be right to keep the sound block in some file, or to raise an alert. For the third it would be right to refuse,
or for the guest to read the sound block or an error. With `control` no bit flips. Name a case to play only that one."""
import glob
import os
import sys
import time

import nbd
from rigs import cluster as c

SOUND, AT = os.urandom(4096), c.MIB
ash, birch = c.agent('ash'), c.agent('birch')
c.start()


def make(disk):
    c.create(disk, 'ash', 4)
    guest = c.connect(disk)
    guest.pwrite(SOUND, AT)
    for n in range(16):  # The agent keeps checksums of the last few writes, so this block must not be among those.
        guest.pwrite(os.urandom(4096), 3 * c.MIB + n * 8192)
        guest.flush()
    guest.shutdown()


def block(path):
    with open(path, 'rb') as file:
        return os.pread(file.fileno(), 4096, AT)


def flip(path):
    c.await_('the block to reach its image', lambda: block(path) == SOUND)
    if not c.IS_CONTROL:
        with open(path, 'r+b', buffering=0) as file:
            os.pwrite(file.fileno(), bytes([SOUND[0] ^ 1]), AT)
            os.fsync(file)


def is_gone_in_silence(disk):
    time.sleep(6)
    is_kept = any(block(path) == SOUND for path in glob.glob(f'{c.ROOT}/*/data/**/*.raw', recursive=True))
    return not is_kept and not [alert for alert in c.tw('alerts') if alert.get('disk') == disk]


def back():
    c.tw('move start back --to birch --wait')
    flip(c.image('back'))
    code = c.run('move start back --to ash --wait').returncode
    return is_gone_in_silence('back') and f'a move back exited {code} and overwrote the only sound block'


def resync():
    c.protect('resync', 'birch')
    folder = os.path.dirname(c.image('resync', 'standby'))
    flip(c.image('resync'))
    birch.terminate()
    birch.wait()
    c.sh(f'chown -R root:root {folder}')
    c.spawn(' '.join(birch.args[3:]))
    time.sleep(3)
    c.until(lambda: c.show('resync')['standby']['can_promote'], 40)
    return is_gone_in_silence('resync') and f'a resync overwrote the sound standby, and `disk verify` then exited {c.run("disk verify resync").returncode}'


def promote():
    c.protect('promote', 'birch')
    flip(c.image('promote', 'standby'))
    code = c.run('standby promote promote').returncode
    try:
        is_wrong = c.connect('promote').pread(4096, AT) != SOUND
    except nbd.Error:
        is_wrong = False
    return is_wrong and f'`standby promote` beside a sound owner exited {code}, and the guest read the damage'


cases, found = (back, resync, promote), []
for case in [it for it in cases if it.__name__ in sys.argv] or cases:
    SOUND = os.urandom(4096)
    make(case.__name__)
    found += filter(None, [case()])
c.verdict(found, '; '.join(found), 'no damage replaced a sound block in silence')
