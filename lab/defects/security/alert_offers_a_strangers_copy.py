"""The owner of a disk has died, and its asynchronous standby is on birch. Mallory, which has no part in the disk, says that the registry
was rolled back, and that it holds a newer standby. Nothing can tell that from a standby which the registry has forgotten, because a
replica has no proof. Once the owner's host is back with an empty drive, the command in the alert gives the disk to mallory."""
from rigs.hostile import *

start(names=['ash', 'birch'])
tw('disk create db --size 64M --host ash'); tw('standby add db --to birch')
assert until(lambda: tw('disk show db')['standby']['state'] == 'current', 30, 0.2)
mallory = Hostile()
db = mallory.record('db')
never_owned = dict(won=0, asked=0, fence=db['epoch'], validity='Live')
ahead = position(db['epoch'], 1 << 30)
lie = lambda: copy_report(db['id'], 'db', copy_id(), 0, state='Replica', epochs=never_owned, durable=ahead, furthest=ahead, point_taken_at=int(time.time()), no_loss_since=None)
agents['ash']['p'].kill(); agents['ash']['p'].wait()
sp.run(f'rm -r {ROOT}/ash/copies/*', shell=True, check=True)
assert mallory.say_registry_was_rolled_back()
mallory.copies = [lie()]
agent('ash')
command = lambda: (tw('disk show db')['waiting'] or {}).get('command', '')
assert until(lambda: 'force-start' in command(), 40, 0.2), tw('disk show db')
verdict('mallory' in command() and f'the alert says to run `{command()}`', f'the alert says to run `{command()}`')
