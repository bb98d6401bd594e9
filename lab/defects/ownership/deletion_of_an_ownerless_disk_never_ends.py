"""A host dies while disks are to be made on it, and the controller restarts, so those disks are left without an owner. An operator deletes them. About
half of the deletions take five seconds, and the host then goes on asking in vain to be taken off their records, until the registry next starts cold."""
from rigs.controllers import *
start('ash'); kill_host('ash'); names = [f'db{number}' for number in range(10)]
creations = [sp.Popen([BIN, 'disk', 'create', name, '--size', '4M', '--host', 'ash'], env=ENV, stdout=sp.DEVNULL, stderr=sp.DEVNULL) for name in names]
assert until(lambda: len(tw('disk list')) == len(names), 4, 0.05)
for process in *creations, controllers[0]: kill(process)
controller(); agent('ash', '--reserve', '8M'); hosts_up('ash')
assert until(lambda: sum(kind == 'copy_missing' for kind, *_ in alerts()) == len(names), 30, 0.2)
time.sleep(3)
for name in names: tw(f'disk delete {name} --force')
left = lambda: [name for name in names if not re.search(f'Release .* disk="{name}"', log('ctl0'))]
until(lambda: not left(), 10, 0.2)
verdict(left(), f'the deletions of {left()} have not ended', 'every deletion has ended')
