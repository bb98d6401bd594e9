"""The answer to `vm recover` is lost, and the command tries again by itself. The second try holds a new common point, but answers for the disks
that the first has made. So `point_taken_at` names an instant after writes which those disks lack. With `control`, no answer is lost."""
from rigs.loopback import *
from datetime import datetime
begin('ash', 'birch')
for name in 'one', 'two': tw(f'disk create {name} --size 16M --host ash --vm web')
tw('vm protect web --to birch'); current('one'); current('two'); time.sleep(2)
guest = connect('ash', 'one'); assert writes(guest, OLD); time.sleep(2)
link = Link(IP, 7400); asked = set()
def holds(number, is_towards_server, data):
    if b'/recover' in data and not asked: asked.add(number)
    return number in asked and not is_towards_server and 'control' not in sys.argv
link.holds = holds
recovering = spawn([BIN, *f'vm recover web --as new --json --controller {link.address}'.split()], 'recover')
assert until(lambda: reads(connect('birch', 'new-one')) == OLD, 10, 0.1), log('recover')
assert writes(guest, NEW); flushed_at = time.time(); time.sleep(4)
lose_what_is_held(link)
if recovering.wait(60) != 0: verdict(False, '', f'the command exits {recovering.returncode}')
shown = json.load(open(f'{ROOT}/recover.out'))['recovered_from']
margin = datetime.fromisoformat(shown['point_taken_at'].replace('Z', '+00:00')).timestamp() - flushed_at
seen = reads(connect('birch', 'new-one'))
state = f'the point is said to be from {margin:+.1f} s after the flush of {NEW}, with an age of {shown["age_seconds"]} s, and the new disk holds {seen}'
verdict(margin > 1 and seen != NEW, state, state)
