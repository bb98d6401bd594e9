"""One disk of a protected VM has been handed to its standby, so the VM's last common point stands still. For three seconds the new owner's drive cannot read
the old block that a guest's write must save for that point. The owner gives the point up, and `vm recover` fails when the other disk's owner has died.
With `lasting` the block stays unreadable, and the guest's write must succeed all the same."""
from rigs.bad_sectors import Drive, make_unreadable
from rigs.mirrors import *
from rigs import drive as guests
drive = Drive('cedar', '640M'); start(names=('ash', 'birch', 'cedar'))
for disk in 'root', 'data': tw(f'disk create {disk} --size 16M --host ash --vm web')
before = fill('ash', 'root', 16 * MIB)
tw('vm protect web --to cedar'); current('root'); current('data'); time.sleep(3)
tw('move start root --to cedar --wait'); time.sleep(3)
def write(block):
    h = guests.connect('ash', 'follow/root', 60)
    return h and guests.write(h, 7, block, 60) and guests.flush(h, 60)
assert write(0)
make_unreadable(drive, path_of('root', 'cedar'), 1000 * 4096)
if 'lasting' in sys.argv:
    began = time.time(); is_written = write(1000)
    verdict(not is_written, 'a bad sector under a pin stops the guest', f'the write took {time.time() - began:.0f} s')
threading.Timer(3, lambda: drive.__setitem__('unreadable', 0)).start()
assert write(1000); time.sleep(4); kill('ash')
is_recovered = until(lambda: run('vm recover web --as saved')[0] == 0, 20, 1)
if is_recovered: assert read_all('cedar', 'follow/' + next(disk['name'] for disk in tw('disk list') if disk['name'] != 'root' and 'root' in disk['name'])) == before
verdict(not is_recovered, f'the common point is gone: {run("vm recover web --as saved")[2]}', 'the VM was recovered from its common point')
