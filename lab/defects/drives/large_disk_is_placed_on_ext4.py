#!/usr/bin/python3 -B
"""ext4 has no file of 16 TiB or more, but placement does not know. The emptiest host has ext4, and two others have XFS.
A new disk of 20 TiB fails, and the standby of another goes where it can never be seeded.
Right: the disk is made, and the standby goes to a host that can hold it. With `control` the disks have 2 TiB."""
from rigs.cluster import *

for name, mkfs, size in ('ash', 'mkfs.xfs -q', '8G'), ('birch', 'mkfs.ext4 -q -b 4096 -m0 -N 5000 -J size=16', '40G'), ('cedar', 'mkfs.xfs -q', '8G'):
    sh(f'truncate -s {size} {name}.drive && {mkfs} {name}.drive'); mount(name, f'-o loop {name}.drive')
    if name != 'birch': sh(f'fallocate -l 3G {name}/other')  # Unwritten, so it takes no real space.
    agent(name, '--reserve 8M')
start(); size = '2T' if IS_CONTROL else '20T'
made = run(f'disk create new --size {size}'); print(made.said[:200]); run('disk delete new')
tw(f'disk create big --host ash --size {size}'); tw('standby add big')
is_current = until(lambda: show('big')['standby']['state'] == 'current', 30); standby = show('big')['standby']
state = f'`disk create --size {size}` exits {made.returncode}, and the standby of such a disk goes to {standby["host"]}, where it is {standby["state"]}'
verdict(made.returncode or not is_current and standby['host'] == 'birch', state, state)
