#!/usr/bin/python3 -B
"""NBD requires a server that offers WRITE_ZEROES to honour NBD_CMD_FLAG_NO_HOLE, and to leave that range provisioned. The agent accepts the flag, and punches a hole.
Right: the 32 MiB are still allocated afterwards, or the request is refused, so that the client writes the zeroes itself.
With `control` qemu-nbd serves the disk instead."""
from rigs.cluster import *

if IS_CONTROL:
    path = f'{ROOT}/db.raw'; sh('head -c 32M /dev/urandom > db.raw'); spawn(f'qemu-nbd -f raw --discard unmap --pid-file ready -k {ROOT}/nbd db.raw')
    await_('the socket', lambda: os.path.exists(f'{ROOT}/ready')); guest = nbd.NBD(); guest.connect_unix(f'{ROOT}/nbd')
else: agent('ash'); start(); create('db', 'ash', 32); path, guest = image('db'), connect('db')
def allocated(): return os.stat(path).st_blocks * 512 // MIB
await_('the data to reach the image', lambda: allocated() >= 32)
try: guest.zero(32 * MIB, 0, nbd.CMD_FLAG_NO_HOLE)
except nbd.Error as error:
    if error.errno not in ('EINVAL', 'ENOTSUP', 'EOPNOTSUPP'): raise
    verdict(False, '', 'the request is refused')
guest.flush()
if guest.pread(MIB, 0) != bytes(MIB): verdict(True, 'the range does not read as zeroes')
has_hole = until(lambda: allocated() < 32, 5)
state = f'after WRITE_ZEROES with NO_HOLE, {allocated()} of 32 MiB are allocated'
verdict(has_hole, state, state)
