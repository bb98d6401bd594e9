"""The machine with the controller and ash boots from a snapshot that is older than the move of `db` to birch, and birch cannot be reached.
The disk rightly waits. The operator tries `host remove birch`, which is refused, because birch owns another disk whose standby is in sync.
But the command has stored a waiver before it decided, and does not say so. Ash then serves old data, and both hosts acknowledge writes.
With `control`, the command is not given."""
import os, sys
from rigs.sites import *
ash, birch, cedar = Machine('ash', 'controller agent'), Machine('birch', 'agent'), Machine('cedar', 'agent')
start_all(); create(ash)
tw('disk create other --size 16M --host birch'); tw('standby add other --to cedar --sync')
assert until(lambda: tw('disk show other')['standby']['can_promote']); time.sleep(2)
snapshot = ash.snapshot()
tw('move start db --to birch --wait'); assert birch.write(NEW); time.sleep(2)
cut(ash, birch); ash.revert(snapshot); ash.start()
assert until(lambda: 'disk_waiting' in alerts(), 30) and ash.read() is None
if 'control' not in sys.argv:
    removal = run('host remove birch'); print('host remove: exit', removal.returncode, removal.stderr.strip())
    if removal.returncode != 1: verdict(False, '', 'the removal was not refused')
until(lambda: ash.read() is not None, 10)
seen, writers = ash.read(), [m.name for m in (ash, birch) if m.write(OTHER, 1)]
state = f'hosts that acknowledge writes: {writers}; alerts about the disk: {[a["kind"] for a in tw("alerts") if a["disk"] == "db"]}'
verdict(seen == OLD or len(writers) > 1, f'after a command that was refused, ash serves {seen} where {NEW} was flushed; {state}', state)
