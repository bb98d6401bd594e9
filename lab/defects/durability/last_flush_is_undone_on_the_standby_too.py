"""The owner's device is snapshotted between a write and its flush. The flush is acknowledged, the async standby has the write, and
the owner's machine dies at once and boots from the snapshot. The roll call sees equal positions, the owner serves the old data with
no alert, and it then overwrites the flushed write on the standby, which was the only device that had it."""
import os, sys
from rigs.sites import *
ash, birch, cedar = Machine('ash', 'agent'), Machine('birch', 'agent'), Machine('cedar', 'controller')
start_all(); create(ash); protect(birch, '')
for block in range(100, 1100, 200):
    guest = ash.connect(); time.sleep(6)
    guest.pwrite(bytes([NEW]) * 4096, block * 4096)
    assert until(lambda: birch.read(block) == NEW, 3)
    snapshot = f'{ash.device}.{block}'; sh(f'cp --sparse=always {ash.device} {snapshot}')
    guest.flush(); ash.revert(snapshot); os.remove(snapshot)
    ash.start(); until(lambda: ash.read(block) is not None or tw('disk show db')['waiting'], 20)
    if ash.read(block) is None: verdict(False, '', f'the rollback was noticed: {alerts()}')
    assert until(lambda: tw('disk show db')['standby']['state'] == 'current'); time.sleep(2)
    if ash.read(block) != NEW: break
state = f'the owner reads {ash.read(block)} and the standby {birch.read(block)}; copies {copies()}; alerts {alerts()}'
verdict(ash.read(block) != NEW and 'copy_kept' not in alerts(), f'{NEW} was flushed and was on the standby, and now {state}', state)
