"""The first sector of a file beside the image can no longer be written when the host comes back from an orderly reboot. The image is whole.

intents: the copy can never be opened again, because each try appends to the same log.
With `unreadable` the sector cannot be read either. The copy is then opened, but every new intent log is written over the old one, so the disk
can never again be moved or given a standby.
host:    with `unreadable`, the agent does not start, although the file holds its value twice.

`xfs` chooses that file system, and `control` leaves the sector sound. Works with the release binary."""
from rigs import drive; import glob; from rigs import rig; import sys
from rigs.drive import connect, read, write
name = sys.argv[1]
ash = drive.Drive('ash', kind='xfs' if 'xfs' in sys.argv else 'ext4')
rig.start()
rig.tw('disk create db --size 16M --host ash')
rig.tw('backup begin db --name monday'); rig.tw('backup end db --name monday')  # From here on the disk is tracked.
def writes(value): return (h := connect('birch', 'follow/db', 3)) and all(write(h, value, block, 3, drive.nbd.CMD_FLAG_FUA) for block in range(1, 20))
assert writes(1) and write(connect('birch', 'follow/db'), 7, 0, flags=drive.nbd.CMD_FLAG_FUA)
rig.agents['ash']['p'].terminate(); rig.agents['ash']['p'].wait(); drive.sh(f'sync -f {ash.dir}')
at = ash.place((glob.glob(f'{ash.dir}/copies/*/{name}*') + [f'{ash.dir}/{name}'])[0], 0)
ash.unmount()
if 'control' not in sys.argv:
    ash['bad_start'], ash['bad_end'] = at, at + 512
    if 'unreadable' in sys.argv: ash['unreadable'] = at
ash.mount(); rig.agent('ash')

is_served = rig.until(lambda: (h := connect('birch', 'follow/db', 3)) and read(h, 0, 3) == 7 and writes(2), 30, 1)
move = rig.tw('move start db --to birch --give-up 15 --wait', check=False) if is_served else {}
state = f'with a bad sector in {name}, served: {is_served}; the move: {move.get("state")}; alerts: {drive.alerts()}'
drive.verdict(move.get('state') != 'completed', state, state)
