#!/usr/bin/python3 -B
"""A thick disk has a sync standby. Its owner's agent is not root, and its drive is an ext4 with the usual share for root. Another guest fills that drive, and one bit flips in the disk.

A repair now first stores the damaged block in a new file. That finds no room, so the guest gets EIO for a block that its standby has. The previous release repairs it.
Right: the guest reads its data (P74). With `control` the drive is not filled. With `root` the agent is root, and 8 MiB are damaged, which is more than the reserve lends."""
import os
import shutil
import sys
import time

import nbd
from rigs.core_rig import (
    BIN,
    IS_CONTROL,
    MIB,
    ROOT,
    Host,
    await_,
    fill,
    flip,
    image,
    in_sync,
    say,
    sh,
    start,
    tw,
    verdict,
)

ash, birch, is_root = Host('ash', drive=True, size='300M'), Host('birch'), 'root' in sys.argv
if not is_root:
    ash.kill()
    ash.drive.unmount()
    sh(f'tune2fs -m 5 {ash.drive.file}')
    ash.drive.mount()
    sh(f'rm -rf {ash.dir}/*; chown 65534:65534 {ash.dir}; chmod 755 {ROOT}')
    ash.binary, ash.wrap = shutil.copy(BIN, ROOT), 'setpriv --reuid=65534 --regid=65534 --clear-groups'
    ash.boot()
start()
tw('disk create db --size 16M --thick --host ash')
tw('disk create other --size 1G --host ash')
tw('standby add db --to birch --sync')
await_('the standby', lambda: in_sync('db'))
guest, other = ash.connect('db'), ash.connect('other')
data, path = fill(guest, 16), image('db', 'ash')
time.sleep(5)
at = 0
for step in [] if IS_CONTROL else [MIB, 4096]:
    try:
        while True:
            other.pwrite(os.urandom(step), at)
            at += step
    except nbd.Error:
        time.sleep(2)
damaged = range(4 * MIB, 12 * MIB if is_root else 4 * MIB + 4096, 4096)
for offset in damaged:
    flip(ash, path, offset)
sh(f'blockdev --flushbufs {ash.drive.loop}; dd if={path} iflag=nocache count=0')

failure = None
for offset in damaged:
    try:
        assert guest.pread(4096, offset) == data[offset:offset + 4096]
    except nbd.Error as error:
        failure = f'the read at {offset} fails with {error.errno}'
        break
say(sh(f'df -k {ash.dir}; ls -s {os.path.dirname(path)} {ash.dir}/reserve'), [it['message'] for it in tw('alerts')])
verdict(failure, f'{failure}, although the standby has that block', 'the guest has read its data')
