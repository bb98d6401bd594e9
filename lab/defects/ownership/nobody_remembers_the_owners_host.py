"""The machine with the controller and ash is snapshotted. Birch joins, and the disk moves there. That machine then boots from the
snapshot while birch is cut off from it. No other host remembers birch, so ash serves old data, and both hosts acknowledge writes.
With the argument `crowd`, 48 more hosts have joined after birch, and they are up all along. Each has seen birch in the cluster, but
remembers only the last 32 hosts that have joined."""
import os, sys
from rigs.sites import *
ash, birch, rack = Machine('ash', 'controller agent'), Machine('birch', 'agent'), Machine('rack', '')
rack.command = lambda n: [BIN, 'agent', '--name', f'h{n}', '--rack', 'r', '--data', f'{rack.dir}/{n}', '--listen', f'{rack.ip}:{7500 + n}', '--nbd', f'{rack.ip}:{7600 + n}']
ash.start(); hosts_up(ash); create(ash); time.sleep(1); snapshot = ash.snapshot()
birch.start(); hosts_up(birch)
tw('move start db --to birch --wait'); assert birch.write(NEW)
if 'crowd' in sys.argv: rack.start(*range(48)); assert until(lambda: sum(h['up'] for h in tw('host list')) == 50, 60)
time.sleep(2); cut(ash, birch); ash.revert(snapshot); ash.start()
until(lambda: ash.read() is not None, 25)
seen, writers = ash.read(), [m.name for m in (ash, birch) if m.write(OTHER, 1)]
state = f'hosts that acknowledge writes: {writers}; alerts: {alerts()}'
verdict(seen == OLD or len(writers) > 1, f'ash serves {seen} where {NEW} was flushed; {state}', state)
