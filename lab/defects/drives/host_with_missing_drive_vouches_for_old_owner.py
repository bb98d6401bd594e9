"""Birch has two drives, and the disk moves there from ash. After a power failure, the machine with the controller and ash boots from a
snapshot that is older than the move, and the drive of birch's --data is not mounted. Birch reports that this drive is missing, and it has lost
the index of its copies with it. The roll call still takes its report for a full answer, and ash serves old data with no wait.
With `control`, the drive that is not mounted is the other one, and holds the disk."""
import os, sys
from rigs.sites import *
ash, birch, second = Machine('ash', 'controller agent'), Machine('birch', 'agent'), Machine('second', '')
os.mkdir(f'{second.dir}/drive'); birch.agent_options = ['--drive', f'{second.dir}/drive']
is_control = 'control' in sys.argv
holder, other = (second, birch) if is_control else (birch, second)
sh(f'fallocate -l 400M {other.dir}/filler')  # The emptier drive gets the copy.
start_all(); create(ash)
assert until(lambda: json.dumps(tw('host drives birch')).count('"id": "') == 2, 20), tw('host drives birch')
time.sleep(2); snapshot = ash.snapshot()
tw('move start db --to birch --wait'); assert birch.write(NEW); time.sleep(2)
assert glob.glob(f'{holder.dir}/*/copies/*/image.raw'), 'the copy is on the wrong drive'
birch.cut_power(); second.cut_power(); ash.revert(snapshot)
sh(f'umount {holder.dir}'); ash.start(); birch.start(); hosts_up(ash, birch)
until(lambda: ash.read() is not None, 20)
seen, is_written = ash.read(), ash.write(OTHER, 1)
print('while the drive is missing: ash serves', seen, '| waiting:', tw('disk show db')['waiting'], '| alerts:', [(a['kind'], a['disk']) for a in tw('alerts')])
birch.kill(); sh(f'mount -o loop {holder.device} {holder.dir}'); birch.start(); time.sleep(12)
print('once it is back: blocks 0 and 1 read as', [birch.read(block, 'follow/db') for block in (0, 1)], '| copies', copies(), '| alerts', alerts())
verdict(seen == OLD, f'ash served {seen} where {NEW} was flushed, and acknowledged a write: {is_written}', 'the disk waited for the drive')
