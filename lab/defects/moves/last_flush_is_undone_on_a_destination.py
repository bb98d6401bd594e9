"""The owner's device is snapshotted between a write and its flush, while the disk is being moved and has no standby. The flush is acknowledged, the
destination has the write, and the owner's machine dies at once and boots from the snapshot. The roll call sees equal positions. A destination has
no recovery point from which the owner could take the write back, so the owner serves the old data with no alert."""
import os, sys
from rigs.sites import *
ash, birch, cedar = Machine('ash', 'agent'), Machine('birch', 'agent'), Machine('cedar', 'controller')
start_all(); create(ash); move = tw('move start db --to birch --hold')['id']
def on_destination(block):
    with open(glob.glob(birch.dir + '/agent/copies/*/image.raw')[0], 'rb') as image:
        os.posix_fadvise(image.fileno(), 0, 0, os.POSIX_FADV_DONTNEED); return os.pread(image.fileno(), 1, block * 4096)[0]
for block in range(100, 2100, 200):
    assert until(lambda: tw(f'move show {move}')['state'] == 'ready')
    guest = ash.connect(); time.sleep(6)
    guest.pwrite(bytes([NEW]) * 4096, block * 4096)
    assert until(lambda: on_destination(block) == NEW, 3)
    snapshot = f'{ash.device}.{block}'; sh(f'cp --sparse=always {ash.device} {snapshot}')
    guest.flush(); ash.revert(snapshot); os.remove(snapshot)
    ash.start(); until(lambda: ash.read(block) is not None or tw('disk show db')['waiting'], 20)
    if ash.read(block) is None:  # A report came between the flush and the crash. The story is about the time before that.
        tw('disk force-start db'); assert until(lambda: ash.read(block) is not None, 20)
    elif ash.read(block) != NEW: verdict(True, f'{NEW} was flushed and was on the destination, and the owner now reads {ash.read(block)}; alerts {alerts()}', '')
verdict(False, '', 'no flushed write was lost in silence')
