"""A guest on an attachment's NBD socket writes, is saved and exits. `qemu-img info` looks at the disk through that socket, and writes
nothing. Now and then `disk attach --resume` still refuses the memory for good. The story tries 60 disks. It needs exports_rig.py.

    control   nothing looks at the disks"""
from rigs.exports_rig import *

site, refused = Site('ash'), 0
for number in range(60):
    disk = f'd{number}'
    tw(f'disk create {disk} --size 16M --host ash'); uri = tw(f'disk attach {disk} --host ash')['nbd_socket_uri']
    sh(f"qemu-io -f raw -c 'write 0 4k' '{uri}'"); time.sleep(0.3)
    assert until(lambda disk=disk: 'ended_run' in show(disk)['holder'], 10); saved = show(disk)['holder']['ended_run']
    if not IS_CONTROL: sh(f"qemu-img info '{uri}'")
    refused += not until(lambda disk=disk, saved=saved: run(f'disk attach {disk} --host ash --resume {saved}').returncode == 0, 3)
verdict(refused, f'{refused} of 60 memories are refused, although nothing has written', 'every memory is accepted')
