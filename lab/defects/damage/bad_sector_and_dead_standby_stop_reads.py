"""One sector of the owner's drive cannot be written, and the sync standby then dies. The owner keeps a lost standby while its own device has
work waiting, which is now for ever. So even reads of sound blocks wait, and `standby remove` does not end that. With `control`, the standby lives.
Needs gcc and /dev/fuse."""
from rigs import drive, rig; import sys, time
from rigs.drive import connect, read, write
OLD, NEW = 1, 2
ash = drive.Drive('ash')
rig.start()
rig.tw('disk create db --size 16M --host ash')
h = rig.conn('ash', 'db'); h.pwrite(bytes([OLD]) * (1 << 20), 0); h.flush()
rig.tw('standby add db --to birch --sync'); assert rig.until(lambda: rig.standby('db')['can_promote'], 20)
at = ash.place(rig.image('ash'), 10 * 4096); ash['bad_start'], ash['bad_end'] = at, at + 512
write(h, NEW, 10); assert rig.until(lambda: ash['hits'] > 0, 10); time.sleep(3)
def is_readable(seconds): h = connect('ash', 'db'); return bool(h) and read(h, 0, seconds) == OLD
print('with the bad sector alone, a sound block can be read:', is_readable(5))
if 'control' not in sys.argv: rig.agents['birch']['p'].kill(); time.sleep(1)
is_read = is_readable(40); print('then it can be read within 40 s:', is_read, '; alerts', drive.alerts())
if not is_read: rig.tw('standby remove db', check=False); print('after `standby remove` it can be read:', is_readable(15))
drive.verdict(not is_read, 'reads of sound blocks still wait 40 s after the sync standby died', 'the block was read')
