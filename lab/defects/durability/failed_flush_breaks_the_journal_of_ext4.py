"""A drive fails one flush, and drops its cache, while ext4 is writing a transaction to its journal. The flush is a guest's, so ext4 never hears of it.
The guest reconnects, writes to a new place and flushes. The power then fails, and ext4's recovery ends at the dropped blocks, with no error.
The flushed write must survive (P1). The moment is a race, so it is tried several times. The package's replayer runs.

    control     no flush fails"""
import subprocess
import sys
import threading
import time

from rigs import drive, rig, units

ash = drive.Drive('ash')
systemd = units.of_agent('ash')
rig.start(names=['ash'])
rig.tw('disk create db --size 64M --host ash')


def overwrite(guest) -> None:
    while drive.write(guest, 1, 0) and drive.flush(guest) and not is_over.is_set():
        pass


def read(block: int) -> int | None:
    guest = drive.connect('ash', 'follow/db')
    return guest and drive.read(guest, block)


later_flushes = 0
for attempt in range(1, 9):
    guest, is_over = drive.connect('ash', 'follow/db', 30), threading.Event()
    assert drive.write(guest, 1, 0) and drive.flush(guest)
    writer = threading.Thread(target=overwrite, args=[guest])
    writer.start()
    # The agent's own transactions are short. A long one makes the moment easy to hit.
    other = f'{ash.dir}/copies/other/{attempt}'
    drive.sh(f'sync -f {ash.dir}; mkdir -p {other}/0; cd {other}; seq 400 | xargs mkdir')
    ash['delay_micros'] = 3000
    commit = subprocess.Popen(['sync', other])
    time.sleep(0.01 * attempt)
    ash['failing_flushes'] = 'control' not in sys.argv
    assert rig.until(lambda: not ash['failing_flushes'], 20, 0.002)
    ash['delay_micros'], has_committed = 0, commit.wait() == 0
    is_over.set()
    writer.join()
    block = 1000 * attempt
    is_flushed = rig.until(lambda block=block: (it := drive.connect('ash', 'follow/db')) and drive.write(it, 7, block) and drive.flush(it), 10)
    later_flushes += bool(is_flushed)
    systemd.settle()
    ash.cut_power(rig.agents['ash']['p'], 100)
    ash.mount()
    rig.agent('ash')
    rig.until(lambda: read(0) == 1, 20)
    found = read(block)
    print(f'attempt {attempt}: committed {has_committed}, flushed {bool(is_flushed)}, replays {systemd.replays()}, read {found}, alerts {drive.alerts()}', flush=True)
    if is_flushed and found != 7:
        drive.verdict(True, f'a flushed write reads as {found}, and the alerts are {drive.alerts()}', '')
assert 'control' in sys.argv or systemd.replays() or systemd.replayer.poll(), 'the agent never heard of a failure'
drive.verdict(not later_flushes, 'the disk never took a flush after the failure', 'every flushed write has survived')
