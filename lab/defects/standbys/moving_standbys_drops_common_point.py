"""A protected VM gains a disk, and `vm protect --to cedar` adds it and moves the standbys in one command. The manual says that the old
standbys stay until the new host has a common point, and that the others keep their last common point while a new disk is seeded.
But birch now counts as having no common point to lose, because it lacks the new disk. So its standbys are replaced as soon as their
own replacements have caught up. The owner dies while the large new disk is being seeded, and `vm recover --partial` finds nothing,
although the VM had a current common point when the command was given. The control, with the argument `birch`, leaves the standbys there."""
from rigs.controllers import *
controller()
agent('ash', '--uplink', '80Mbit', '--compression', 'off'); agent('birch'); agent('cedar'); hosts_up('ash', 'birch', 'cedar')
for name in 'root', 'data': tw(f'disk create {name} --size 16M --host ash --vm web'); write('ash', name, 1)
tw('vm protect web --to birch'); current('root', 'data')
tw('disk create big --size 512M --vm web')
h = conn('ash', 'big')
for mib in range(300): h.pwrite(os.urandom(1 << 20), mib << 20)
h.flush()
tw('vm protect web --to ' + (sys.argv[1] if sys.argv[1:] else 'cedar')); time.sleep(10)
print('standbys:', [(d['name'], d['standby']['host'], d['standby']['state']) for d in tw('disk list')], '; alerts:', alerts())
kill_host('ash'); await_down('ash')
result = run('vm recover web --as web2 --partial')
print('vm recover --partial: exit', result.returncode, result.stderr.strip())
verdict(result.returncode, 'the VM had a common point before `vm protect --to`, and has none after its owner died', 'the old disks were recovered from a common point')
