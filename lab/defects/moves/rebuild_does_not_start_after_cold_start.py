"""The disk moves from ash to birch and back, and has a current sync standby on cedar. Ash boots from a snapshot from before those moves, and
the controller is restarted at the same time, with its registry intact. docs/reboots.md says that such an owner is rebuilt from its standby.
But the old copy on ash counts as a claimant, and the disk waits for an operator. With `control`, the controller is not restarted."""
import os, sys
from rigs.sites import *
store, ash, birch, cedar = Machine('store', 'controller'), Machine('ash', 'agent'), Machine('birch', 'agent'), Machine('cedar', 'agent')
start_all(); create(ash); time.sleep(1); snapshot = ash.snapshot()
tw('move start db --to birch --wait'); tw('move start db --to ash --wait'); protect(cedar); assert ash.write(NEW); time.sleep(2)
ash.revert(snapshot)
if 'control' not in sys.argv: store.kill(); store.start()
ash.start(); until(lambda: ash.read(export='follow/db') is not None, 30)
seen = ash.read(export='follow/db')
verdict(seen != NEW, f'after 30 s the disk reads as {seen}; waiting: {tw("disk show db")["waiting"]}', 'the owner was rebuilt')
