"""Ash owns some disks that have sync standbys. While ash is paused, each is deleted, and a new disk of the same name is made elsewhere and is
moved. As ash resumes, its orders are 2 s late. Each old copy misses its standby, looks its record up by name, and keeps the new disk's record
as its own. No restore is needed. When the new disks later move to ash, about half of them cannot be opened there by their names, because ash
finds the deleted disk first. With `prompt`, the orders are not late, and it is a race."""
from rigs.loopback import *
begin('ash', 'birch', 'cedar')
names = [f'db{n}' for n in range(10)]
def for_all(work):
    threads = [threading.Thread(target=work, args=(name,)) for name in names]
    for thread in threads: thread.start()
    for thread in threads: thread.join()
for_all(lambda name: (tw(f'disk create {name} --size 16M --host ash'), protect(name, 'birch', '--sync')))
assert until(lambda: all(show(name)['standby']['can_promote'] for name in names), 20)
link, polls = relays['ash'], set()
def note_polls(number, is_towards_server, data): return b'/orders' in data and polls.add(number)
link.holds = note_polls; tw('disk limit db0 --iops 100000'); time.sleep(1); assert polls
agents['ash']['p'].send_signal(signal.SIGSTOP)
if 'prompt' not in sys.argv: link.holds = lambda number, is_towards_server, data: note_polls(number, is_towards_server, data) or (number in polls and not is_towards_server)
time.sleep(7)
for_all(lambda name: [tw(line) for line in (f'disk delete {name} --force', f'disk create {name} --size 16M --host birch', f'move start {name} --to cedar --wait')])
assert all(writes(connect('cedar', name), NEW) for name in names)
agents['ash']['p'].send_signal(signal.SIGCONT); time.sleep(2); link.release(); hosts_up('ash'); time.sleep(3)
for name in names: tw(f'move start {name} --to ash --wait')
time.sleep(2); assert all(show(name)['owner'] == 'ash' and show(name)['serving'] for name in names)
refused = [name for name in names if reads(connect('ash', name)) != NEW]
if refused:
    try: conn('ash', refused[0])
    except nbd.Error as error: print(error)
verdict(refused, f'ash owns and serves these disks, and their exports cannot be opened there: {refused}', 'every export opens')
