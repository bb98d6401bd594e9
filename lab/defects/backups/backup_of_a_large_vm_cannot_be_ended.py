"""A VM has 65 disks. Its backup begins, but `backup end` needs a task for each disk at once, and a host takes only 64. It exits 3 however often it is
given, so no backup of that VM can end well. With `control`, the VM has 64 disks."""
from rigs.operator_rig import *
begin('ash')
for number in range(64 if CONTROL else 65): tw(f'disk create d{number} --size 1M --host ash --vm web')
tw('backup begin --vm web --name monday'); ended = run('backup end --vm web --name monday')
state = f'`backup end` exits {ended.returncode} {ended.stderr.strip()}'; verdict(ended.returncode, state, state)
