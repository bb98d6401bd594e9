#!/usr/bin/python3 -B
"""A guest fills ash while the owner of a stale copy there is down, gets ENOSPC, and trims its disk. The owner returns. A thick disk that fits in the stale copy's
space is then refused at once, and the stale copy is deleted for it all the same. Right: the disk is made. With `control` no guest has filled the drive."""
import os
import signal

from rigs.cluster import (
    IS_CONTROL,
    MIB,
    agent,
    await_,
    connect,
    create,
    nbd,
    run,
    start,
    tw,
    verdict,
)

agent('ash', size='200M'); birch = agent('birch', size='200M')
start(); create('db', 'ash', 60); create('tenant', 'ash', 170, 0)
tw('move start db --to birch --wait'); birch.send_signal(signal.SIGSTOP)
guest = connect('tenant')
try:
    for at in range(0 if IS_CONTROL else 170): guest.pwrite(os.urandom(MIB), at * MIB)
except nbd.Error as error:
    if error.errno != 'ENOSPC': raise
guest.trim(170 * MIB, 0); guest.flush(); birch.send_signal(signal.SIGCONT)
await_('the room to be counted', lambda: tw('host list')[0]['space']['room_bytes'] > 170 * MIB)
creation = run('disk create new --host ash --size 150M --thick')
verdict(creation.returncode, f'a disk that has room is refused: {creation.said}', 'the disk is made')
