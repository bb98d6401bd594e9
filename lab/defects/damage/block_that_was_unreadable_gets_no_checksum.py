"""An agent restarts after a kill that has cost it its list of written blocks, and computes some checksums anew. Its drive fails to read one sector meanwhile, and recovers.
The agent says that it is done, and the guest reads the sound block. Later the drive flips a bit in it.
The guest must get an error. With `control` no read fails."""
from rigs.checksum_rig import *

hosts('ash', 'ash'); ash = H['ash']; tw('disk create db --size 8M --host ash')
data = random.randbytes(8 * MIB); put('db', data); image = path('db', 'ash'); time.sleep(3); ash.kill(); sh('rm -f /dev/shm/tidewater-written-*')
if not IS_CONTROL: ash.drive['unreadable'] = ash.drive.place(image, MIB)
before = len(lines('ash', 'done computing checksums')); sh(f'blockdev --flushbufs {ash.drive.loop}'); ash.boot()
await_('the checksums', lambda: len(lines('ash', 'done computing checksums')) > before); ash.drive['unreadable'] = 0
time.sleep(10); sound = data[MIB:MIB + 4096]; assert get('db', 4096, MIB) == sound, 'the drive has not recovered'
rot('db', 'ash', MIB)
verdict(get('db', 4096, MIB) not in (None, sound), f'the guest reads the flipped bit with no error, and the alerts are {alerts()}', 'the guest read no damage')
