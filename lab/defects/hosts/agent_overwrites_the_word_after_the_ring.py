#!/usr/bin/python3 -B
"""The agent stores its mark in the two bytes after the used ring, although VIRTIO_F_EVENT_IDX is not agreed. A driver that leaves that field out,
as some firmware does, has a variable of its own there, and one read changes it.
Right: those bytes stay as the guest left them. With `control` qemu-storage-daemon serves the disk instead."""
from rigs.cluster import *

if IS_CONTROL:
    path = f'{ROOT}/disk.sock'; sh('truncate -s 1M disk.raw')
    spawn(f'qemu-storage-daemon --pidfile ready --blockdev file,node-name=f,filename=disk.raw --export vhost-user-blk,id=e,node-name=f,addr.type=unix,addr.path={path}')
    await_('the socket', lambda: os.path.exists(f'{ROOT}/ready'))
else:
    agent('ash'); start()
    tw('disk create root --host ash --size 1M'); path = tw('disk attach root --host ash')['socket']
guest = Guest(path); guest.request(0, 512); time.sleep(1)
variable = struct.unpack_from('<Q', guest.ram, Guest.END)[0]
verdict(variable, f"one read changed the guest's own variable behind its used ring from 0 to {variable}", "the guest's variable is as it was")
