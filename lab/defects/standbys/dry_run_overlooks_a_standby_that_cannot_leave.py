"""A host has only a standby, whose owner's host is down. A dry run of its evacuation lists nothing as blocked and exits 0. The real evacuation
lists that standby as blocked, and does not end.

    apart     no host is down, but the standby is of a protected VM whose disks are on two hosts
    control   the owner's host is up"""
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar', 'dane')
for disk in 'ab': tw(f'disk create {disk} --size 8M --host ash --vm web'); put(disk, b'1' * 65536)
if 'apart' in sys.argv: tw('vm protect web --to birch'); current('a'); current('b'); CONTROL or tw('move start a --to cedar --wait')
else: protect('a', 'birch'); CONTROL or (kill('ash'), time.sleep(7))
dry = run('evacuate --host birch --dry-run').returncode
real = background('evacuate', '--host', 'birch', '--wait'); procs.append(real); until(lambda: real.poll() is not None, 20, 0.2)
state = f"the dry run exits {dry}, and the evacuation has the exit status {real.poll()}: {[it['blocked'] for it in tw('evacuation list')]}"
verdict(dry == 0 and real.poll() != 0, state, state)
