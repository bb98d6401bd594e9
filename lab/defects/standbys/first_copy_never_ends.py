"""A new standby never gets a recovery point while its guest writes faster than the link, and no alert says so. There is no fault.

The disk has 256 MiB, which the link carries in under 6 s. The guest writes at twice the link's rate. With the argument
`evacuate`, the disk has a standby already, and the standby's host is evacuated: that evacuation never ends. With `sync`, the standby is
added with --sync, whose operator has agreed to a slower guest. With `pause`, a sync standby is current and slows the guest to the link's rate, until
its agent pauses once for 3 s. It never gets back in sync."""
from rigs.mirrors import *
story = (sys.argv[1:] or ['async'])[0]
start('--uplink', '50MB', '--compression', 'off', names=('ash', 'birch', 'cedar'))
tw('disk create db --size 256M --host ash'); fill('ash', 'db', 256 * MIB)
if story in ('evacuate', 'pause'): tw('standby add db --to birch' + ' --sync' * (story == 'pause')); current('db')
writer = guest('ash', 'db', '--rw=randwrite --bs=64k --iodepth=8 --rate=100m --size=256M', 100)
time.sleep(2)
if story == 'evacuate':
    waiting = spawn([BIN, 'evacuate', '--host', 'birch', '--wait'], 'evacuate'); has_ended = lambda: waiting.poll() is not None
elif story == 'pause':
    time.sleep(3); assert standby('db')['can_promote']
    agents['birch']['p'].send_signal(signal.SIGSTOP); time.sleep(3); agents['birch']['p'].send_signal(signal.SIGCONT); time.sleep(2)
    has_ended = lambda: standby('db')['can_promote']
else:
    tw('standby add db --to birch' + ' --sync' * (story == 'sync')); has_ended = lambda: standby('db')['state'] != 'seeding'
is_over = until(has_ended, 60, 0.5)
assert writer.poll() is None, 'the guest has ended'
print('standby:', standby('db')['state'], 'on', standby('db')['host'], '; alerts:', alerts())
what = dict(evacuate='the evacuation has not ended', pause='the standby is not back in sync').get(story, 'the standby has no recovery point')
verdict(not is_over, f'{what} after 60 s, in which the link could have carried the disk ten times', 'it has ended')
