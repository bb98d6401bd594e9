"""A drive fails one flush, and its file system cannot be replayed. It must confirm nothing more, also after restarts of the agent, and an alert must
say to reset the machine without unmounting. After that reset the disks have their flushed writes. The argument says what prevents the replay:

    absent     the host has no replayer
    stranger   the file system holds another program's file, and so must not be shut down
    busy       a process keeps the file system from being unmounted
    often      the drive has been replayed as often as the replayer allows

With `killed` the agent is killed during that flush."""
import os
import sys
import time
from pathlib import Path

from rigs import drive, rig, units

case = sys.argv[1]
ash = drive.Drive('ash')
systemd = case != 'absent' and units.of_agent('ash', replays_max=int(case != 'often'))
rig.start(names=['ash'])
for disk in 'db', 'idle':
    rig.tw(f'disk create {disk} --size 16M --host ash')


def commits(disk: str, value: int, seconds: float) -> bool:
    guest = drive.connect('ash', f'follow/{disk}', seconds)
    return bool(guest and drive.write(guest, value, 0, seconds) and drive.flush(guest, seconds))


def first_block(disk: str) -> int | None:
    "A guest that connects before its disk is served is dropped, because that may have lost writes."
    reads = (drive.read(guest, 0) for _ in range(5) if (guest := drive.connect('ash', f'follow/{disk}')))
    return next((value for value in reads if value is not None), None)


def restart(signal: int) -> None:
    rig.agents['ash']['p'].send_signal(signal)
    rig.agents['ash']['p'].wait()
    starts = rig.log('ash').count(' started ')
    rig.agent('ash')
    assert rig.until(lambda: rig.log('ash').count(' started ') > starts, 20), rig.log('ash')


def is_advised() -> bool:
    return any(it['kind'] == 'drive_unavailable' and 'reset the machine without unmounting' in it['message'] for it in rig.tw('alerts'))


assert commits('db', 1, 10) and commits('idle', 1, 10)
stranger = Path(f'{ash.dir}/database')
if case == 'stranger':
    stranger.write_text('before')
holder = case == 'busy' and os.open(ash.dir, os.O_RDONLY)
guest = drive.connect('ash', 'follow/db')
assert drive.write(guest, 2, 0)
time.sleep(3)
drive.sh(f'sync -f {ash.dir}')
assert drive.write(guest, 2, 0)
if 'killed' in sys.argv:
    ash['hung'] = 1
    assert not drive.flush(guest, 0.3)
    rig.agents['ash']['p'].kill()
    ash['failing_flushes'], ash['hung'] = 1, 0
    restart(9)
else:
    ash['failing_flushes'] = 1
    assert not drive.flush(guest, 2)
assert ash['hits'] == 1

wrong = []
# An agent cannot start on a file system that has been shut down.
for signal in [None, 9, 15] if case in ('absent', 'stranger') else [None]:
    if signal:
        restart(signal)
    if commits('db', 3, 2) or commits('idle', 3, 2):
        wrong.append(f'a flush is confirmed after signal {signal}')
    elif case != 'busy' and not rig.until(is_advised, 20, 0.2):
        wrong.append(f'no alert says what to do after signal {signal}: {rig.tw("alerts")}')
    elif 'copy_missing' in drive.alerts():
        wrong.append('a copy is said to be gone')
if not wrong and case == 'stranger':
    assert 'is not the agent' in systemd.log()
    stranger.write_text('after')
    drive.sh(f'sync {stranger}')
elif not wrong and systemd:
    assert rig.until(lambda: 'is shut down until a reboot' in systemd.log(), 30), systemd.log()
    assert not commits('db', 3, 2)
if holder:
    os.close(holder)
if systemd:
    systemd.replayer.kill()
    systemd.replayer.wait()
ash.cut_power(rig.agents['ash']['p'])
ash.mount()
rig.agent('ash')
found = [first_block(disk) for disk in ('db', 'idle')]
if not wrong and (found[0] not in (1, 2) or found[1] != 1 or not commits('db', 4, 20) or not rig.until(lambda: not drive.alerts(), 20, 0.2)):
    wrong.append(f'after the reset the disks read as {found}, and the alerts are {drive.alerts()}')
drive.verdict(wrong, '; '.join(wrong), 'the drive stayed stopped until the machine was reset')
