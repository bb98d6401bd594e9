"""A disk has the snapshots `golden` and `temporary`. One sector of the latter's old blocks goes bad, and the operator deletes it. Its layer can then never be
merged, and nor is any later one. Each later backup leaves one more. After 24 of them no snapshot of the disk can be opened any more, not even a new one,
so none can be read, cloned or reverted to, and the disk cannot be moved or given a standby's snapshots. No alert fires.

P215 says that a bad sector costs only that sector, and P270 that an export reads as its instant. With `control` no sector goes bad."""
import glob

from rigs.core_rig import *

# isort: split
# The first rig makes the namespaces.
from rigs.bad_sectors import make_unreadable

ash, birch = Host('ash', drive=True), Host('birch'); start()
tw('disk create db --size 16M --host ash'); guest = ash.connect('db'); fill(guest, 16)
tw('snapshot create db --name golden'); tw('snapshot create db --name temporary'); fill(guest, 4); time.sleep(3)
folder = os.path.dirname(image('db', 'ash'))
if not IS_CONTROL: make_unreadable(ash.drive, max(glob.glob(f'{folder}/layer.*'), key=os.path.getsize), 40960)
tw('snapshot delete db --name temporary')
for night in range(25):
    guest.pwrite(os.urandom(4096), 8 * MIB + night * 4096); guest.flush()
    tw(f'backup begin db --name night{night}'); tw(f'backup end db --name night{night}')
now = read_all(guest); export = tw('snapshot create db --name today')['disks'][0]['uri'].split('/', 3)[3]; time.sleep(5)
say(len(glob.glob(f'{folder}/layer.*')), 'layers', alerts())
try: nbd.NBD().connect_uri(f'nbd://{ash.ip}:7600/{export}')
except nbd.Error as error: say(error)
is_readable = read_disk(ash, export, 10) == now
moved = run('move start db --to birch --wait', 45); say('the move exits', moved.returncode, moved.said[-400:], [it['message'] for it in tw('alerts')])
verdict(not is_readable or moved.returncode, f'a new snapshot can{"" if is_readable else "not"} be read, and a move of 16 MiB has {"not " if moved.returncode else ""}ended in 45 s', 'the new snapshot is whole, and the disk has moved')
