#!/usr/bin/python3 -B
"""On XFS, a disk has a snapshot and is overwritten. The operator clones it as it is now, and then reverts it. There is no fault.
The clone shares the image's blocks, so each one that goes back needs room, and the revert claims none for that.

Right: the revert ends, or is refused and changes nothing (snapshots.md). With `control` no clone is made."""
from rigs.core_rig import (
    IS_CONTROL,
    Host,
    fill,
    read_disk,
    run,
    say,
    start,
    tw,
    verdict,
)

ash = Host('ash', drive=True, size='430M', kind='xfs')
start()
tw('disk create db --size 120M --host ash')
guest = ash.connect('db')
old = fill(guest, 120)
tw('snapshot create db --name monday')
new = fill(guest, 120)
guest.shutdown()
if not IS_CONTROL:
    tw('disk create evidence --from db --host ash')

done = run('snapshot revert db --name monday', 120)
say(done.returncode, done.said, [it['message'] for it in tw('alerts')])
found = read_disk(ash, 'db', 60)
is_right = found == (new if done.returncode else old)
verdict(not is_right, f'the revert has filled the drive halfway through, its command exits {done.returncode}, and the disk is {"wrong" if found else "not served"}', f'the revert exits {done.returncode}, and the disk is as that says')
