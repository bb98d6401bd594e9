"""A disk has a limit of 2 MB/s. Its guest on NBD has 48 reads of 1 MiB waiting, and sends a flush. Flushes are not limited,
so it must be answered at once.

    control   only 16 reads are waiting"""

from rigs.clients_rig import *

begin('ash'); tw('disk create db --size 128M --host ash'); tw('disk limit db --bandwidth 2MB'); time.sleep(1)
client = conn('ash', attach('ash')); assert writes(client, 1)
buffers = [nbd.Buffer(1 << 20) for _ in range(16 if IS_CONTROL else 48)]
for index, buffer in enumerate(buffers): client.aio_pread(buffer, index << 20)
began = time.time(); finish(client, client.aio_flush(), 15); seconds = time.time() - began
story = f'a flush took {seconds:.2f} s behind {len(buffers)} reads of 1 MiB that wait for the limit'
verdict(seconds > 3, story, story)
