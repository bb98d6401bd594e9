#!/usr/bin/python3 -B
"""With --keep-standbys, birch becomes ready, and a guest then connects there. birch cannot be patched for as long as that stays, and all that time its sync
standby cannot be promoted. Right: it gets back in sync, and birch is ready again once the guest has left. With `control` the guest is there from the start."""
import nbd
from rigs.cluster import (
    IS_CONTROL,
    agent,
    await_,
    create,
    protect,
    show,
    start,
    tw,
    until,
    verdict,
)


def connect(): guest.connect_uri('nbd://127.0.0.1:7602/follow/db')
def is_ready(): return tw('rollout list')[0]['hosts'][0]['state'] == 'ready'
agent('ash', size='200M'); agent('birch', size='200M'); start(); create('db', 'ash', 4); protect('db', 'birch'); guest = nbd.NBD()
if IS_CONTROL: connect()
tw('rollout start --no-reboot --host birch --max-out 1 --keep-standbys')
if not IS_CONTROL: await_('birch to be ready', is_ready); connect()
is_protected = until(lambda: show('db')['standby']['can_promote'], 20)
guest.shutdown(); await_('birch to be ready again', is_ready)
verdict(not is_protected, 'db cannot fail over while birch is held up', 'db is protected meanwhile')
