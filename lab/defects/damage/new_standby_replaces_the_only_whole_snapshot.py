#!/usr/bin/python3 -B
"""A bit flips in an old block that the owner keeps for a snapshot. The standby's snapshot is whole. The standby's host is then evacuated, and the owner sends the new standby the snapshot without that block.
With `return` the disk has no standby, but has just been moved, and then goes back onto the stale copy whose snapshot is whole.
Right: some copy still has the whole snapshot afterwards. With `control` no bit flips."""
import glob
import sys
import time
from pathlib import Path

from rigs.core_rig import (
    IS_CONTROL,
    H,
    Host,
    alerts,
    await_,
    copies,
    fill,
    flip,
    holders,
    in_sync,
    read_disk,
    say,
    sh,
    start,
    tw,
    verdict,
)

ash, birch, cedar = Host('ash', drive=True, size='300M'), Host('birch'), Host('cedar')
returns = 'return' in sys.argv
start('--keep-stale 15s --keep-abandoned 5s')
tw(f'disk create db --size 8M --host {"birch" if returns else "ash"}')
if not returns:
    tw('standby add db --to birch --sync')
    await_('the standby', lambda: in_sync('db'))
guest = ash.connect('follow/db')
old = fill(guest, 8)
export = tw('snapshot create db --name monday')['disks'][0]['uri'].split('/', 3)[3]
fill(guest, 8)
if returns:
    tw('move start db --to ash --wait')
time.sleep(3)
block = bytes(old[1 << 20:][:4096])
layer = max(glob.glob(f'{ash.dir}/copies/*/layer.*'), key=lambda path: Path(path).stat().st_blocks)
if not IS_CONTROL:
    flip(ash, layer, Path(layer).read_bytes().index(block) + 5)
    sh(f'blockdev --flushbufs {ash.drive.loop}; dd if={layer} iflag=nocache count=0')
assert read_disk(birch, export) == old, "birch's snapshot is not whole"

tw('move start db --to birch --wait' if returns else 'evacuate --host birch --wait')
time.sleep(25)
whole = [host for host, _ in copies('db') if read_disk(H[host], export, 3) == old]
say(copies('db'), alerts(), tw('snapshot list db'), holders(block))
verdict(not whole, f'no copy has the whole snapshot any more, the files with its block are {holders(block)}, and the alerts are {alerts()}', f'{whole} can still read it')
