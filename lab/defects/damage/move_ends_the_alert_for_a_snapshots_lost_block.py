#!/usr/bin/python3 -B
"""A bit flips in a disk that has a snapshot and no standby. The guest overwrites that block, so the snapshot loses it, and `snapshot_lost` fires. The disk is then moved off the drive, as `copy_error` advises.
Right: `snapshot_lost` fires for as long as the snapshot cannot be read whole. With `control` the disk is not moved."""
import os
import time

from rigs.core_rig import (
    IS_CONTROL,
    MIB,
    H,
    Host,
    alerts,
    await_,
    fill,
    flip,
    image,
    nbd,
    owner,
    say,
    sh,
    show,
    start,
    tw,
    verdict,
)

ash, birch = Host('ash', drive=True, size='300M'), Host('birch')
start()
tw('disk create db --size 8M --host ash')
fill(ash.connect('follow/db'), 8)
export = tw('snapshot create db --name monday')['disks'][0]['uri'].split('/', 3)[3]
ash.stop()
ash.boot()
guest = await_('the disk', lambda: ash.connect('follow/db', 2))
flip(ash, image('db', 'ash'), MIB + 5)
sh(f'blockdev --flushbufs {ash.drive.loop}')
guest.pwrite(os.urandom(4096), MIB)
guest.flush()
await_('the alert', lambda: 'snapshot_lost' in alerts())
if not IS_CONTROL:
    tw('move start db --to birch --wait')
time.sleep(10)
try:
    H[owner(show('db'))].connect(export).pread(4096, MIB)
    is_whole = True
except nbd.Error:
    is_whole = False
say(alerts(), tw('snapshot list db'))
verdict(not is_whole and 'snapshot_lost' not in alerts(), f'the snapshot still lacks its block, but the alerts are {alerts()}', 'the alert is true')
