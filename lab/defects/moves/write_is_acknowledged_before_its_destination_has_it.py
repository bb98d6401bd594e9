"""A move is ready, and its destination is paused. An active mirror must acknowledge a write only once both sides have it, or once it has given that side up.

With `control` the destination is not paused."""
import os
import signal
import time

from rigs import cluster as c

DATA = os.urandom(4096)
c.agent('ash')
birch = c.agent('birch')
c.start()
c.create('db', 'ash', 4)
guest = c.connect('db')
move = c.tw('move start db --to birch --hold')['id']
c.await_('the copy', lambda: c.tw(f'move show {move}')['state'] == 'ready')
path = next(it['path'] for it in c.show('db')['copies'] if it['host'] == 'birch')
if not c.IS_CONTROL:
    birch.send_signal(signal.SIGSTOP)
guest.pwrite(DATA, 0)
is_ready = c.tw(f'move show {move}')['state'] == 'ready'
time.sleep(1)
with open(path, 'rb') as image:
    has_it = image.read(4096) == DATA
birch.send_signal(signal.SIGCONT)
c.verdict(is_ready and not has_it, 'the move was ready, and only its source had an acknowledged write', 'both sides had the write')
