"""A guest on cedar writes 32 MiB to `follow/db` over TCP, which takes longer than a move, because cedar's uplink is slow. The disk moves
eight times meanwhile. The write must be answered (P26).

    readers   the disk stays, the guest zeroes with NO_HOLE, and eight clients on ash each read a block meanwhile"""
import sys

from rigs.cluster import *

# isort: split
from concurrent.futures import ThreadPoolExecutor

agent('ash'); agent('birch'); agent('cedar', options='--uplink 40Mbit'); start()
tw('disk create db --size 32M --host ash')
def connect(port): client = nbd.NBD(); client.connect_uri(f'nbd://127.0.0.1:{port}/follow/db'); return client
guest, has_readers = connect(7603), 'readers' in sys.argv
writing = ThreadPoolExecutor().submit(lambda: guest.zero(32 * MIB, 0, nbd.CMD_FLAG_NO_HOLE) if has_readers else guest.pwrite(os.urandom(32 * MIB), 0))
for host in ('birch', 'ash') * 4:
    time.sleep(0.5)
    if has_readers: connect(7601).pread(512, 0)
    else: tw(f'move start db --to {host} --wait')
error = writing.exception(120)
verdict(error, f'the write was cut off: {error}', 'the write was answered')
