"""A guest with many large writes outstanding makes the owner give up a healthy sync standby. There is no fault.

The guest has four connections with 32 writes of 1 MiB each, and the link carries all of those in under 3 s. docs/protection.md allows a standby
10 s for that. But the writes overflow the mirror queue of 64 MiB, which turns them into a catch-up, and a catch-up gets only 2 s. The guest is
then no longer slowed, so the standby stays out of sync. With the argument `shallow` each connection has 12 writes, which is the control."""
from rigs.mirrors import *
depth = 12 if sys.argv[1:] == ['shallow'] else 32
start('--uplink', '50MB', '--compression', 'off')
tw('disk create db --size 512M --host ash'); tw('standby add db --to birch --sync'); current('db')
assert until(lambda: standby('db')['can_promote'], 5)
writer = guest('ash', 'db', f'--rw=randwrite --size=512M --bs=1m --iodepth={depth} --numjobs=4', 60)
time.sleep(25); assert writer.poll() is None, 'the guest has ended'
disk = tw('disk show db'); print('epoch', disk['epoch'], {key: disk['standby'][key] for key in ('state', 'lag_seconds', 'promotion_obstacle')})
verdict(not disk['standby']['can_promote'], 'the sync standby was given up although nothing has failed, and the disk has had no promotable copy since', 'the standby is still in sync')
