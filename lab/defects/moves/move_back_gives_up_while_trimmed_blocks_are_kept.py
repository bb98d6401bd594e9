"""A disk is moved away, its guest trims its data, and it is moved back. There is no fault. The destination copies all that was trimmed to `replaced-stale.raw` in one step.
The move counts as out of contact meanwhile, and fails at `--give-up` although both hosts are up and in touch (P21, P181).
Here 100 MiB on a drive of 5 MB/s, with a `--give-up` of 10 s, stand for 200 GB on one of 300 MB/s with the default of ten minutes.

    control   the guest overwrites its data instead, which is more work"""
from rigs.core_rig import *

ash, birch = Host('ash', '--reserve 8M', drive=True, size='900M'), Host('birch')
start()
tw('disk create db --size 100M --host ash')
guest = ash.connect('follow/db')
fill(guest, 100)
tw('move start db --to birch --wait')
if IS_CONTROL:
    fill(guest, 100)
else:
    guest.trim(100 * MIB, 0)
    guest.flush()
ash.drive['delay_micros'] = 25_000
began, done = time.time(), run('move start db --to ash --give-up 10s --wait', 110)
verdict(done.returncode, f'the move exits {done.returncode} after {time.time() - began:.0f} s: {done.said[-160:]}', f'the move completed after {time.time() - began:.0f} s')
