#!/usr/bin/python3 -B
"""A disk is moved from ash to birch, and gets a standby on cedar. A block of the owner is damaged, and `disk verify` finds the difference. The standby is then removed, and so
becomes a kept copy. A guest fills ash, and the stale copy there is deleted, although it alone can tell which of the other two is right.
Right: it stays for as long as the difference is not settled. With `control` the standby is not removed."""
import os

from rigs.cluster import (
    IS_CONTROL,
    MIB,
    agent,
    cannot,
    connect,
    create,
    image,
    nbd,
    protect,
    run,
    start,
    tw,
    verdict,
)
from rigs.hidden_damage import damage_unnoticed

for name in 'ash', 'birch', 'cedar': agent(name, size='200M')
start(); create('db', 'ash', 60); create('tenant', 'ash', 170, 0); stale = image('db')
tw('move start db --to birch --wait'); protect('db', 'cedar')
damage_unnoticed(image('db'), 30 * MIB)
if run('disk verify db').returncode != 1: cannot('no difference was found')
if not IS_CONTROL: tw('standby remove db')
guest = connect('tenant')
try:
    for at in range(170): guest.pwrite(os.urandom(MIB), at * MIB)
except nbd.Error as error:
    if error.errno != 'ENOSPC': raise
verdict(not os.path.exists(stale), 'the stale copy has given way, although the owner is known to differ from a kept copy', 'the stale copy stays')
