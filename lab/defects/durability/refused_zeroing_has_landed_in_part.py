"""A WRITE_ZEROES with NO_HOLE is carried out in steps. If the disk moves between two of them, the request is refused, although its start has landed (P12).
The disk's limit only makes the request slow. With `control`, the request has no NO_HOLE, and is sent after the move."""
import time

import nbd
from rigs.cluster import (
    IS_CONTROL,
    MIB,
    agent,
    await_,
    connect,
    create,
    start,
    tw,
    verdict,
)

agent('ash'); agent('birch'); start(); create('db', 'ash', 32)
move = tw('move start db --to birch --hold'); await_('the move', lambda: tw(f'move show {move["id"]}')['state'] == 'ready')
tw('disk limit db --bandwidth 2MB'); time.sleep(2)
guest = nbd.NBD(); guest.connect_uri('nbd://127.0.0.1:7601/db')
def zero(): return guest.aio_zero(32 * MIB, 0, flags=0 if IS_CONTROL else nbd.CMD_FLAG_NO_HOLE)
try:
    if not IS_CONTROL: request = zero(); guest.poll(2000)
    tw(f'move complete {move["id"]} --wait')
    if IS_CONTROL: request = zero()
    while not guest.aio_command_completed(request): guest.poll(-1)
    answer = 'done'
except nbd.Error as error: answer = 'a closed connection' if guest.aio_is_dead() or guest.aio_is_closed() else error.errno
has_landed = not any(connect('db').pread(4096, 0))
verdict(has_landed and answer not in ('done', 'a closed connection'), f'the request got {answer}, but the start of its range is zeroed', f'the request got {answer}')
