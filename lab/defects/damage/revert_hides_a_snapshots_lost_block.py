#!/usr/bin/python3 -B
"""A disk has just been moved, and a bit flips in an old block that its new owner keeps for a snapshot. The disk is reverted to that snapshot.
The owner finds the damage, takes the block from the stale copy, and tells nobody. So that copy expires, and with it the only whole snapshot.

Right: some copy still has the whole snapshot, or `snapshot_lost` fires (P271). With `kept` the alert is not enough. With `control` no bit flips."""
import glob
import sys
from pathlib import Path

from rigs.core_rig import (
    IS_CONTROL,
    H,
    Host,
    alerts,
    copies,
    fill,
    flip,
    read_disk,
    say,
    sh,
    start,
    tw,
    until,
    verdict,
)

ash, birch = Host('ash', drive=True, size='300M'), Host('birch')
start('--keep-stale 15s')
tw('disk create db --size 8M --host birch')
guest = birch.connect('db')
old = fill(guest, 8)
export = tw('snapshot create db --name monday')['disks'][0]['uri'].split('/', 3)[3]
fill(guest, 8)
guest.shutdown()
tw('move start db --to ash --wait')
layer = max(glob.glob(f'{ash.dir}/copies/*/layer.*'), key=lambda path: Path(path).stat().st_blocks)
if not IS_CONTROL:
    flip(ash, layer, Path(layer).read_bytes().index(bytes(old[1 << 20:][:4096])) + 5)
    sh(f'blockdev --flushbufs {ash.drive.loop}; dd if={layer} iflag=nocache count=0')

tw('snapshot revert db --name monday')
assert read_disk(ash, 'db') == old and read_disk(birch, export) == old
until(lambda: len(copies('db')) == 1, 25)
whole = [host for host, _ in copies('db') if read_disk(H[host], export, 3) == old]
say(copies('db'), alerts(), tw('snapshot list db'))
verdict(not whole and ('kept' in sys.argv or 'snapshot_lost' not in alerts()), f'no copy has the whole snapshot any more, and the alerts are {alerts()}', f'{whole} can read it, and the alerts are {alerts()}')
