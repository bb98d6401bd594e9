"""One disk of a protected VM is promoted, which parts the VM's standbys, and the VM is moved together again. The host of one standby is cordoned, and the
other's is to be evacuated. The dry run exits 0 and lists nothing, but the evacuation is blocked until the operator runs `vm protect`.

    control   no host is cordoned, so the new standby joins the other"""
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar', 'dane', 'elm')
for disk in 'ab': tw(f'disk create {disk} --size 8M --host dane --vm web'); put(disk, b'1' * 65536)
tw('vm protect web --to birch'); current('a'); current('b'); tw('standby promote a'); tw('vm move web --to cedar --wait'); time.sleep(2)
if not CONTROL: tw('host cordon dane')
foreseen = json.loads(run('evacuate --host birch --dry-run').stdout)['blocked']
evacuation = background('evacuate', '--host', 'birch', '--wait'); procs.append(evacuation)
blocked = lambda: [it for each in tw('evacuation list') for it in each['blocked']]
assert until(lambda: evacuation.poll() == 0 or blocked(), 80, 0.5), 'the evacuation neither ends nor is blocked'
state = f'the dry run lists {foreseen}, and the evacuation {blocked()}'
verdict(bool(foreseen) != bool(blocked()), state, state)
