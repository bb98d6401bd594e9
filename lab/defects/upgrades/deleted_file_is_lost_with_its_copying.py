"""A disk is still in the file that version 9 imported, and its host is upgraded. The copying of that file fails, because the drive is full. The operator makes room by
deleting the file, and the disk is gone. With `crash` the agent is then killed too. With `control` another file is deleted. It needs the argument `in-place`."""
import os
import sys

from rigs import in_place
from rigs.cluster import (
    IMPORTS,
    IS_CONTROL,
    MIB,
    ROOT,
    agent,
    await_,
    connect,
    image,
    mount,
    sh,
    start,
    tw,
    verdict,
)

sh('truncate -s 1G device && mkfs.ext4 -q -m 0 device'); mount('ash', '-o loop device'); agent('ash', IMPORTS); start()
path, data = f'{ROOT}/ash/db.raw', os.urandom(MIB)
with open(path, 'wb') as file: file.write(data * 16)
tw(f'disk import db --host ash --path {path}'); in_place.upgrade(tw)
sh('fallocate -l $(( $(df --output=avail -B1 ash | tail -1) - 80 * 1048576 )) ash/other')
def errors(): return ' '.join(it['message'] for it in tw('alerts') if it['kind'] == 'copy_error')
in_place.upgrade_ash(tw); await_('the copying to fail', lambda: 'MiB free' in errors())
if not IS_CONTROL: os.unlink(path)
if 'crash' in sys.argv:
    for daemon in filter(in_place.is_ash, in_place.daemons): daemon.kill(); daemon.wait(); in_place.restart(daemon, in_place.CURRENT)
os.unlink(f'{ROOT}/ash/other')
def is_served(): return tw('disk show db')['serving'] and '/copies/' in image('db')
await_('the next try', lambda: is_served() or 'missing' in errors())
verdict(not is_served() or connect('db').pread(MIB, 15 * MIB) != data, f'the disk is lost: {errors()}', 'the disk is whole')
