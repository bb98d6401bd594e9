#!/usr/bin/python3 -B
"""A disk is reverted to its first snapshot, while a later one keeps all that the guest has written since. The drive has less room than that. There is no fault.

By default the disk is thin, and the first snapshot has one block in each MiB. The revert writes whole MiBs, zeroes included, but claims room only for the snapshot's data.
With `grown` the disk is thick and has been grown since the first snapshot. The revert zeroes the new part, and claims nothing for what the later snapshot must keep of that.

Right: the revert ends, or is refused and changes nothing (snapshots.md). With `control` the drive has room."""
import os
import sys

from rigs.core_rig import (
    IS_CONTROL,
    MIB,
    Host,
    fill,
    read_disk,
    run,
    say,
    start,
    tw,
    verdict,
)

ash, is_grown = Host('ash', size='700M' if IS_CONTROL else '330M'), 'grown' in sys.argv
start()
tw(f'disk create db --host ash {"--size 8M --thick" if is_grown else "--size 200M"}')
guest, old = ash.connect('db'), bytearray(200 * MIB)
for at in range(0, guest.get_size(), MIB):
    old[at:at + 4096] = os.urandom(4096)
    guest.pwrite(bytes(old[at:at + 4096]), at)
guest.flush()
guest.shutdown()
tw('snapshot create db --name installed')
if is_grown:
    tw('disk resize db --size 200M')
guest = ash.connect('db')
new = fill(guest, 200)
guest.shutdown()
tw('snapshot create db --name before-the-revert')

done = run('snapshot revert db --name installed', 120)
say(done.returncode, done.said, [it['message'] for it in tw('alerts')])
found = read_disk(ash, 'db', 60)
is_right = found == (new if done.returncode else old)
verdict(not is_right, f'the revert has filled the drive halfway through, its command exits {done.returncode}, and the disk is {"wrong" if found else "not served"}', f'the revert exits {done.returncode}, and the disk is as that says')
