"""Twelve disks that version 9 imported take 14% of their host's drive, and as much is free. After the upgrade their migrations fill the drive, and the guest of a thin
disk gets errors before it has written another 5%. With `control` the images are held in place. It needs the argument `in-place`."""
import os
import time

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
    nbd,
    sh,
    start,
    tw,
    verdict,
)

sh('truncate -s 4G device && mkfs.ext4 -q -m 0 device'); mount('ash', '-o loop device'); agent('ash', IMPORTS); start(); disks = [f'db{number}' for number in range(12)]
for disk in disks:
    with open(f'{ROOT}/ash/{disk}.raw', 'wb') as file: file.write(os.urandom(MIB) * 48)
    tw(f'disk import {disk} --host ash --path {ROOT}/ash/{disk}.raw')
tw('disk create thin --host ash --size 256M'); in_place.upgrade(tw)
sh('fallocate -l $(( $(df --output=avail -B1 ash | tail -1) - 576 * 1048576 )) ash/other')
def free_percent(): space = os.statvfs(f'{ROOT}/ash'); return 100 * space.f_bavail // space.f_blocks
def has_settled(): return sum('/copies/' in image(disk) for disk in disks) + sum(it['kind'] == 'copy_error' for it in tw('alerts')) == len(disks)
before = free_percent()
if not IS_CONTROL: in_place.upgrade_ash(tw); await_('the migrations', has_settled); time.sleep(1)
state, guest = f'the free space has gone from {before}% to {free_percent()}%', connect('thin')
try:
    for at in range(200): guest.pwrite(os.urandom(MIB), at * MIB)
except nbd.Error as error:
    verdict(True, f'{state}, and a guest gets this after {at} MiB: {error}')
verdict(False, '', state)
