"""One disk of a protected VM is promoted, so that its host has that disk and the other's standby. That host is to be evacuated. The dry run exits 0 and lists nothing, although
docs/runbook.md says that it lists the standbys of a protected VM whose disks are on several hosts. The disks stay apart, and the evacuation is blocked until the operator runs `vm move`.

    control   no disk is promoted"""
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar', 'dane', 'elm')
for disk in 'ab': tw(f'disk create {disk} --size 8M --host dane --vm web'); put(disk, b'1' * 65536)
tw('vm protect web --to birch'); current('a'); current('b')
if not CONTROL: tw('standby promote a')
time.sleep(3); foreseen = json.loads(run('evacuate --host birch --dry-run').stdout)['blocked']
evacuation = background('evacuate', '--host', 'birch', '--wait'); procs.append(evacuation)
blocked = lambda: [it for each in tw('evacuation list') for it in each['blocked']]
assert until(lambda: evacuation.poll() == 0 or blocked(), 80, 0.5), 'the evacuation neither ends nor is blocked'
until(lambda: evacuation.poll() == 0, 15, 0.5)
state = f'the dry run lists {foreseen}, and the evacuation {blocked()}'
verdict(bool(foreseen) != bool(blocked()), state, state)
