#!/usr/bin/python3 -B
"""A disk of 64 MiB is moved to a drive that does 100 writes a second. Its guest makes 200 random writes of 4 KiB a second. That is more than the drive takes,
but less than the 1 MiB/s below which a pre-sync never slows a guest. The move does not end, and no alert fires.
Right: within 300 s the move ends in any way, or an alert fires. With `control` the drive is healthy. It needs gcc and /dev/fuse, for the drive of rigs/drive.py."""
from rigs.cluster import *

os.environ['DRIVE_INSIDE'] = '1'
import random
import threading

from rigs.drive import Drive

drive = Drive('birch', '1G'); atexit.register(stop_all); atexit.register(drive.__setitem__, 'delay_micros', 0); os.symlink(drive.dir, f'{ROOT}/birch')
agent('ash', size='500M'); agent('birch'); start(); create('db', 'ash', 64)
guest, written, is_over = connect('db'), [], threading.Event()
def work():
    due = time.monotonic()
    while not is_over.wait(due - time.monotonic()):
        guest.pwrite(os.urandom(4096), random.randrange(64 * 256) * 4096); written.append(time.monotonic()); due = max(due + 1 / 200, written[-1])
        if len(written) % 16 == 0: guest.flush()
def alerts(): return {it['kind'] for it in json.loads(run('alerts --json').stdout)}
writer = threading.Thread(target=work, daemon=True); writer.start(); time.sleep(3); before = alerts()
if not IS_CONTROL: drive['delay_micros'] = 10000
began, id = time.monotonic(), tw('move start db --to birch')['id']
def outcome():
    time.sleep(1); state = tw(f'move show {id}')['state']
    return f'the move is {state}' if state in ('completed', 'failed', 'aborted') else ', '.join(alerts() - before)
noticed = until(outcome, 300); move, seconds = tw(f'move show {id}'), time.monotonic() - began
if not writer.is_alive(): cannot("the guest's write failed")
rate = sum(at > began for at in written) / seconds; is_over.set(); drive['delay_micros'] = 0; writer.join(30)
verdict(not noticed, f'after {seconds:.0f} s a move of 64 MiB is still {move["state"]} and has sent {move["bytes_sent"] // MIB} MiB, its guest has made {rate:.0f} writes a second, and no alert has fired',
        f'{noticed} after {seconds:.0f} s')
