"""An agent is killed again and again under a deep queue of small writes, trims and zeroings, on a drive that stalls.
No block may then fail its checksum, since nothing has damaged one (P6, P53). The arguments `thick`, `xfs` and `standby` vary the disk."""
import random
import sys
import threading
import time

import nbd
from rigs import drive, rig

SIZE = 32 << 20
ash = drive.Drive('ash', kind='xfs' if 'xfs' in sys.argv else 'ext4')
rig.start()
rig.tw(f'disk create db --size {SIZE} --host ash' + ' --thick' * ('thick' in sys.argv))
if 'standby' in sys.argv:
    rig.tw('standby add db --to birch')
draw = random.Random(1)


def load(guest):
    try:
        while True:
            while guest.aio_in_flight() < 32:
                length, chance = draw.choice((512, 1536, 4096, 4096, 65536, 1 << 20)), draw.random()
                offset = draw.randrange((SIZE - length) // 512) * 512
                if chance < 0.75:
                    guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(draw.randbytes(512) * (min(length, 65536) // 512))), offset)
                elif chance < 0.85:
                    guest.aio_trim(length, offset)
                elif chance < 0.98:
                    guest.aio_zero(length, offset, flags=draw.choice((0, nbd.CMD_FLAG_NO_HOLE)))
                else:
                    guest.aio_flush()
            guest.poll(100)
    except nbd.Error:
        pass


for kill in range(20):
    guest = drive.connect('ash', 'follow/db', 30)
    for offset in range(0, SIZE, 1 << 20):
        try:
            guest.pread(1 << 20, offset)
        except nbd.Error as error:
            drive.verdict(True, f'after kill {kill}, a read at {offset} fails: {error}. {rig.log("ash")[-500:]}', '')
    guest.pwrite(draw.randbytes(1 << 20) * 8, (kill % 4) << 23)
    writer = threading.Thread(target=load, args=[guest])
    writer.start()
    time.sleep(draw.uniform(0.1, 2.5))
    ash['hung'] = draw.random() < 0.7
    time.sleep(draw.choice((0, 0.3)))
    rig.agents['ash']['p'].kill()
    time.sleep(0.2)
    ash['hung'] = 0
    rig.agents['ash']['p'].wait()
    writer.join()
    rig.agent('ash')
drive.verdict('fails its checksums' in rig.log('ash'), 'a sound block has failed its checksum', 'no block has failed')
