#!/usr/bin/python3 -B
"""A guest of a host's own copy flushes, and its sync standby is slow to answer. Meanwhile the disk is handed over.
Right: the flush succeeds or is refused, and the connection stays open. With `control` the standby answers at once."""
from rigs.cluster import *

agent('ash', size='200M'); agent('birch', size='200M'); cedar = agent('cedar', size='200M'); start(); create('db', 'ash', 4); protect('db', 'cedar')
id = tw('move start db --to birch --hold')['id']; await_('the move', lambda: tw(f'move show {id}')['state'] == 'ready')
guest = nbd.NBD(); guest.connect_uri('nbd://127.0.0.1:7601/db'); guest.pwrite(os.urandom(4096), 0)
if not IS_CONTROL: cedar.send_signal(signal.SIGSTOP)
guest.aio_flush(); tw(f'move complete {id} --wait')
try:
    while guest.aio_in_flight(): guest.poll(-1)
except nbd.Error as error: print(error)
verdict(not guest.aio_is_ready(), 'the handoff closed the connection', 'the connection is open')
