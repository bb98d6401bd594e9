"""The only controller dies while a disk that version 9 imported is switching to its own image. The guest, which was running, then waits until a controller is back.
With `control` the controller dies before the switch has begun. It needs the argument `in-place`."""
import os
import sys
import time

sys.path[:0] = [os.path.join(os.path.dirname(os.path.abspath(__file__)), it) for it in ('..', '../findings')]
import in_place
from cluster import (
    ENV,
    IMPORTS,
    IS_CONTROL,
    MIB,
    ROOT,
    agent,
    await_,
    connect,
    start,
    started,
    tw,
    until,
    verdict,
)

ENV['TIDEWATER_STALL_DIR'], stall = ROOT, f'{ROOT}/{"while-migrating" if IS_CONTROL else "migration-before-rename"}'
agent('ash', IMPORTS); start()
with open(f'{ROOT}/db.raw', 'wb') as file: file.write(os.urandom(4 * MIB))
tw(f'disk import db --host ash --path {ROOT}/db.raw'); in_place.upgrade(tw); guest = connect('db'); guest.pwrite(b'1' * 512, 0)
with open(stall, 'w') as file: file.write('2000')
in_place.release(ROOT); await_('the migration', lambda: not os.path.exists(stall))
started[-1].kill(); time.sleep(4)
write = guest.aio_pwrite(b'2' * 512, 0)
def is_answered(): guest.poll(100); return guest.aio_command_completed(write)
verdict(not until(is_answered, 20), 'the guest has waited for 20 s', 'the guest goes on')
