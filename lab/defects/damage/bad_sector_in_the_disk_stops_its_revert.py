"""A disk without a standby has a snapshot, and its guest then overwrites all of it. So the snapshot keeps every block in a file of its own, and needs
nothing from the image. One sector of the image, which holds data from after the snapshot, then goes bad. The operator goes back to the snapshot.

The revert never ends, and no guest can use the disk meanwhile. The snapshot's export and a clone fail at that block too, although its old contents are intact.

P215 says that a bad sector costs only that sector. P275 says that after a revert a disk reads as its snapshot, and P86 that every command ends.
With `flip` the drive changes one bit instead. With `control` the image stays sound."""
from rigs.core_rig import *

# isort: split
# The first rig makes the namespaces.
from rigs.bad_sectors import make_unreadable

AT = 5 * MIB + 8192
ash = Host('ash', drive=True); start()
tw('disk create db --size 16M --host ash'); guest = ash.connect('db'); old = fill(guest, 16)
export = tw('snapshot create db --name good')['disks'][0]['uri'].split('/', 3)[3]
fill(guest, 16); guest.shutdown(); del guest; time.sleep(4)
if 'flip' in sys.argv and not IS_CONTROL:
    path = image('db', 'ash'); ash.stop(); sh(f'sync -f {path}'); place = ash.drive.place(path, AT); ash.drive.unmount()
    with open(ash.drive.backing, 'r+b') as device: device.seek(place); byte = device.read(1)[0]; device.seek(place); device.write(bytes([byte ^ 1]))
    ash.drive.mount(); ash.boot(); await_('the disk', lambda: ash.connect('db')); time.sleep(3)
elif not IS_CONTROL: make_unreadable(ash.drive, image('db', 'ash'), AT)

try: is_readable = ash.connect(export).pread(4096, AT) == old[AT:AT + 4096]
except nbd.Error as error: is_readable = False; say('the snapshot:', error)
done = run('snapshot revert db --name good', 60); say('the revert exits', done.returncode, done.said)
say([it['message'] for it in tw('alerts')])
found = read_disk(ash, 'db', 10) if done.returncode == 0 else None
verdict(found != old or not is_readable, f'after a minute the revert has {"" if done.returncode == 0 else "not "}ended, and the intact block of the snapshot can{"" if is_readable else "not"} be read',
        'the disk reads as its snapshot')
