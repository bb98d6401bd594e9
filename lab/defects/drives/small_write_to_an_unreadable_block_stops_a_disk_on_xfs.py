"""A disk on XFS has an async standby, and its guest commits. It writes one sector of a block that the drive can neither write nor read.
Writes to other blocks must go on. With `control` the drive can still read that block. With `down` the disk only has to come back."""
import sys

from rigs.checksum_rig import *

ash, birch = Host('ash', '--reserve 8M', True, '400M', 'xfs'), Host('birch', '--reserve 8M'); start()
tw('disk create db --size 8M --host ash'); put('db', random.randbytes(8 * MIB))
tw('standby add db --to birch'); await_('the standby', lambda: show('db')['standby']['state'] == 'current'); time.sleep(5)
at, h = ash.drive.place(path('db', 'ash'), MIB), guest('db')
for _ in range(30): assert drive.write(h, 1, 0) and drive.flush(h)
ash.drive['bad_start'], ash.drive['bad_end'] = at, at + 4096
if not IS_CONTROL: ash.drive['unreadable'] = at + 2048; sh(f'dd if={ash.drive.file} iflag=nocache count=0')
h.pwrite(b'n' * 512, MIB); say('the write was flushed:', drive.flush(h))
await_('the bad sector to be met', lambda: ash.drive['hits'] or 'copy_error' in alerts())
if 'down' in sys.argv:
    time.sleep(35); is_back = until(lambda: (it := ash.connect('follow/db', 2)) and drive.write(it, 4, 9, 2) and drive.flush(it, 2), 20)
    say(run('alerts').said)
    verdict(not is_back, 'one bad block keeps the whole disk down', 'the disk is back')
has_failed = until(lambda: not (drive.write(h, 4, 9) and drive.flush(h)), 5)
verdict(has_failed, 'one bad block makes writes to other blocks fail', 'writes to other blocks go on')
