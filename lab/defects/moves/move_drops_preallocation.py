#!/usr/bin/python3 -B
"""An image was preallocated so that its guest could never run out of space. After its import and a move it is thin, and nothing says so.
A neighbour then fills the new host, and the guest gets ENOSPC.
Right: the guest can still write all of its disk, or the import or the move says that the disk becomes thin or sparse, in a warning or a refusal.
With `control` there is no neighbour."""
import re

from rigs.cluster import *

agent('ash', IMPORTS, '256M'); agent('birch', size='256M'); start()
with open(f'{ROOT}/ash/db.raw', 'wb') as file: file.write(os.urandom(4 * MIB) + bytes(60 * MIB))
for line in f'disk import db --host ash --path {ROOT}/ash/db.raw', 'move start db --to birch --wait':
    done = run(line)
    if re.search(r'\b(thin|thick|sparse|preallocat\w+)\b', done.said, re.IGNORECASE): verdict(False, '', done.said)
    if done.returncode: cannot(done.said)
    allocated = os.stat(image('db')).st_blocks * 512 // MIB; print(f'{allocated} MiB are allocated after', *line.split()[:2])
if not IS_CONTROL: sh('dd if=/dev/zero of=birch/neighbour bs=1M count=300', False)
guest = connect('db')
try:
    for at in range(64): guest.pwrite(os.urandom(MIB), at * MIB)
    guest.flush()
except nbd.Error as error: verdict(True, f'a fully allocated disk of 64 MiB has {allocated} MiB after a move, and its guest gets {error.errno} once the host fills')
verdict(False, '', 'the guest writes all of its disk')
