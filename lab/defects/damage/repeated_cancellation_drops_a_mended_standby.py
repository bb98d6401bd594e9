"""An evacuation of `birch` is cancelled. Later `birch` dies, and the controller starts to seed a replacement for the standby there. A repeat of
`evacuation cancel` drops that replacement. With `control`, the command is not repeated."""
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar', flags=('--replace-standby-after', '10s'))
tw('disk create db --size 32M --host ash'); put('db', os.urandom(32 << 20)); protect('db', 'birch'); tw('rack set rash --uplink 1MB'); time.sleep(1.5)
id = tw('evacuate --host birch --prepare')['id']; tw(f'evacuation cancel {id}'); kill('birch')
def replacement(): return [c for c in show()['copies'] if c['host'] == 'cedar' and c['role'] == 'standby']
assert until(lambda: not replacement(), 10) and until(replacement, 40); time.sleep(4); before = replacement()
if not CONTROL: tw(f'evacuation cancel {id}')
began = time.time(); is_dropped = not replacement(); until(replacement, 30)
print(before, replacement(), f'after {time.time() - began:.1f} s')
verdict(is_dropped, 'the repeated cancellation dropped the replacement of a standby whose host is dead', 'the replacement stays')
