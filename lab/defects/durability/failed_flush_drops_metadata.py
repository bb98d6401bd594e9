"""A guest writes 500 blocks and flushes. The file system then writes their extents to their own places, as it does by itself after 30 s. The drive
fails the guest's next flush, and drops its cache. The writes that were flushed before and after that must survive a power cut (P1).

The first argument says what is dropped: `home` as above, `gap` for a part of the journal, or `control` for nothing. The second says what an operator
does a second later. The package's replayer runs, and the agent is restarted as systemd would.

    nothing   the host is left alone
    freeze    the file system is frozen and thawed
    reboot    the host is rebooted in order

With `xfs` the drive has that in place of ext4."""
import ctypes
import os
import subprocess
import sys
import time

from rigs import drive, rig, units

damage, remedy = sys.argv[1:3]
ash = drive.Drive('ash', kind='xfs' if 'xfs' in sys.argv else 'ext4')
systemd = units.of_agent('ash')
rig.start(names=['ash'])
for disk in 'db', 'busy':
    rig.tw(f'disk create {disk} --size 64M --host ash')
EARLIER, LATER = range(0, 1000, 2), range(5000, 5010)


def commit(disk: str, value: int, blocks) -> bool:
    guest = drive.connect('ash', f'follow/{disk}', 20)
    return guest and all(drive.write(guest, value, block) for block in blocks) and drive.flush(guest)


assert commit('busy', 1, [0]) and commit('db', 5, EARLIER)
busy = drive.connect('ash', 'follow/busy')
time.sleep(3)
drive.sh(f'sync {ash.dir}')
assert drive.write(busy, 2, 0)
if damage == 'gap':
    # The replayer leaves a file system alone that holds anything outside the agent's own directories.
    other = f'{ash.dir}/copies/other'
    drive.sh(f'mkdir {other}; cd {other}; seq 400 | xargs mkdir')
    ash['delay_micros'] = 3000
    journal = subprocess.Popen(['sync', other], stderr=subprocess.DEVNULL)
    time.sleep(0.03)
else:
    device = os.open(ash.loop, os.O_RDONLY)
    assert ctypes.CDLL(None).sync_file_range(device, ctypes.c_long(0), ctypes.c_long(0), 7) == 0
    os.close(device)
ash['failing_flushes'] = damage != 'control'
is_confirmed = drive.flush(busy, 5)
if is_confirmed and ash['failing_flushes']:  # The agent had synced that write by itself, so the drive has not been asked yet.
    is_confirmed = drive.write(busy, 2, 0) and drive.flush(busy, 5)
assert is_confirmed == (damage == 'control')
began, ash['delay_micros'] = time.time(), 0
if damage == 'gap':
    journal.wait()
if remedy != 'nothing':
    time.sleep(1)
    systemd.await_replays(int(damage != 'control'))
if remedy == 'freeze':
    drive.sh(f'fsfreeze -f {ash.dir} && fsfreeze -u {ash.dir}')
if remedy == 'reboot':
    rig.agents['ash']['p'].terminate()
    rig.agents['ash']['p'].wait()
    ash.unmount()
    ash.mount()
    rig.agent('ash')
is_flushed = rig.until(lambda: commit('busy', 7, LATER), 20)
print(f'the next flush was answered after {time.time() - began:.1f} s and {systemd.replays()} replays, and the alerts are {drive.alerts()}')
ash.cut_power(rig.agents['ash']['p'], 100)
ash.mount()
rig.agent('ash')


def lost(disk: str, value: int, blocks) -> int:
    found = []

    def is_read() -> bool:
        guest = drive.connect('ash', f'follow/{disk}', 2)
        found[:] = [drive.read(guest, block, 2) for block in blocks] if guest and drive.read(guest, 9000, 2) is not None else []
        return bool(found)

    rig.until(is_read, 15, 0.2)
    print(disk, 'reads as', set(found))
    return len(blocks) - found.count(value)


earlier, later = lost('db', 5, EARLIER), lost('busy', 7, LATER)
story = f'{earlier} of 500 earlier and {later} of 10 later flushed writes are lost, and the alerts are {drive.alerts()}'
drive.verdict(earlier or later or not is_flushed, story, story)
