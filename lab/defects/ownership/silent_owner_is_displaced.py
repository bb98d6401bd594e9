"""The machine with the controller and ash is snapshotted while its agent is stopped in good order. Birch joins and gets the disk. That
machine boots from the snapshot while birch is cut off, so ash serves again, and a guest on cedar flushes a write there. Ash's agent
then dies, and birch returns and takes the disk. The guest is sent to birch's copy, which lacks its write, and is not disconnected."""
import os, sys
from rigs.sites import *
ash, birch, cedar = Machine('ash', 'controller agent'), Machine('birch', 'agent'), Machine('cedar', 'agent')
ash.start(); hosts_up(ash); create(ash); time.sleep(1)
ash.running['agent'].terminate(); ash.running['agent'].wait(); snapshot = ash.snapshot(); ash.start('agent')
birch.start(); hosts_up(ash, birch); assert until(lambda: ash.read() == OLD); tw('move start db --to birch --wait')
assert until(lambda: birch.write(NEW))
cut(ash, birch); ash.revert(snapshot); ash.start(); assert until(lambda: ash.read() == OLD)
cedar.start(); hosts_up(cedar); assert until(lambda: cedar.read(export='follow/db') == OLD)
guest = cedar.connect('follow/db'); assert finish(guest, send(guest, OTHER, 0), 5)
ash.kill('agent'); time.sleep(6); heal(ash, birch); assert until(lambda: tw('disk show db')['owner'] == 'birch', 45)
buffer = nbd.Buffer(4096)
try: seen = buffer.to_bytearray()[0] if finish(guest, guest.aio_pread(buffer, 0), 20) else None
except nbd.Error: seen = None
state = f'the guest that flushed {OTHER} reads {seen} on the same connection; copies {copies()}'
verdict(seen not in (OTHER, None), state, state)
