"""An agent that starts writes old data into an imported file, over whatever its operator has put there since.

The last two batches stay in the staging log after they have been applied and synced, even through a handoff and an orderly stop.
Recovery applies them again whenever the copy is next opened.

stale: a file is imported, and the disk is moved away while its guest writes. The agent is stopped in good order, and the operator uses the
    file for something else. docs/disks.md says that such a file is written again in only two cases, and this is neither.
owner: the disk has a standby. Its agent is stopped in good order, and QEMU writes to the file and flushes. docs/disks.md says to run
    `disk verify --repair` after that. But the agent's start has already undone some of QEMU's writes.

Without an argument both stories are run. With `in-place` name one. Works with the release binary."""
import os, sys
from rigs import in_place
import subprocess as sp, threading, time, traceback
import nbd; from rigs import rig
sys.excepthook = lambda *error: (traceback.print_exception(*error), print('SETUP FAILED', flush=True), rig.clean(), os._exit(2))
SIZE = 8 << 20
os.mkdir(f'{rig.ROOT}/images')
OPTIONS = ['--allow-import', f'{rig.ROOT}/images']
rig.start(*OPTIONS)

def guest(name, stop):
    try:
        h, block = rig.conn('birch', f'follow/{name}'), 0
        while not stop.is_set(): h.pwrite(b'\x11' * 4096, block * 4096 % SIZE); block += 1
    except nbd.Error: pass

def story(name):
    path = f'{rig.ROOT}/images/{name}.raw'
    open(path, 'wb').write(b'\x01' * SIZE)
    rig.tw(f'disk import {name} --path {path} --host ash'); in_place.upgrade(rig.tw)
    stop = threading.Event(); writer = threading.Thread(target=guest, args=(name, stop), daemon=True)
    if name == 'owner': rig.tw('standby add owner --to birch'); rig.current('owner')
    writer.start(); time.sleep(0.5)
    if name == 'stale': rig.tw('move start stale --to birch --wait')
    stop.set(); writer.join(10); time.sleep(3)
    rig.agents['ash']['p'].terminate(); assert rig.agents['ash']['p'].wait(20) == 0
    sp.run(['qemu-io', '-f', 'raw', '-c', f'write -P 0x77 0 {SIZE}', '-c', 'flush', path], check=True, capture_output=True)
    rig.agent('ash', *OPTIONS); time.sleep(4)
    data = open(path, 'rb').read()
    old = sum(data[at:at + 4096] != b'\x77' * 4096 for at in range(0, SIZE, 4096))
    print(f'{name}: {old} blocks of the file no longer hold what QEMU wrote; alerts: {[a["kind"] for a in rig.tw("alerts")]}')
    return old

damaged = [name for name in sys.argv[1:] or ['stale', 'owner'] if story(name)]
print(f'DEFECT: the agent put old writes over newer data in an imported file ({", ".join(damaged)})' if damaged else 'ok: the files were left as they were')
sys.exit(int(bool(damaged)))
