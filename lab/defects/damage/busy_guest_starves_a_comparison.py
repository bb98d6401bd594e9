#!/usr/bin/python3 -B
"""A guest rewrites a part of its disk faster than the link to its async standby carries, and the disk is moved to that standby. The hashes of the comparison
wait behind up to 64 MiB of writes, a few at a time, so 128 MiB are not compared in minutes. An idle disk takes a second, and no alert fires.
Right: the guest is slowed, as by any other move that it outruns, and the move ends. With `control` the guest is idle."""
import random
import threading

from rigs.cluster import *

agent('ash', '--uplink 10MB', size='900M'); agent('birch', size='900M'); start(); create('db', 'ash', 128)
tw('standby add db --to birch'); await_('the standby', lambda: show('db')['standby']['state'] == 'current')
guest, data, is_over = connect('db'), bytearray(connect('db').pread(25 * MIB, 0)), threading.Event()
def write():
    "Asks for about 30 MB a second."
    while not IS_CONTROL and not is_over.wait(0.002):
        at, block = random.randrange(400) << 16, os.urandom(1 << 16)
        guest.pwrite(block, at); data[at:at + len(block)] = block
writer = threading.Thread(target=write, daemon=True); writer.start(); time.sleep(8)
began = time.monotonic(); move = run('move start db --to birch --wait', 80); seconds = time.monotonic() - began
is_over.set(); writer.join()
if guest.pread(len(data), 0) != data: verdict(True, 'the guest does not read what it wrote')
verdict(move.returncode, f"after {seconds:.0f} s the move still says: {tw('move list')[-1]['waiting']}", f'the move took {seconds:.0f} s')
