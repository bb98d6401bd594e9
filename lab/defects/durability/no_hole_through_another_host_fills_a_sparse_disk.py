"""A client zeroes an empty sparse disk with NO_HOLE, through follow/db on a host that has no copy of it. That should neither free space
nor take any. It fills the whole range.

    control   through the owner's host"""
from rigs.exports_rig import *

site = Site('ash', 'birch')
tw('disk create db --size 256M --host ash --sparse')
guest = open_nbd(f'nbd://{site.ip("ash" if IS_CONTROL else "birch")}:7600/follow/db')
guest.zero(256 * MIB, 0, nbd.CMD_FLAG_NO_HOLE); guest.flush()
taken = os.stat(image('db')).st_blocks * 512 // MIB
verdict(taken > 1, f'the sparse disk takes {taken} of its 256 MiB', f'the sparse disk takes {taken} MiB')
