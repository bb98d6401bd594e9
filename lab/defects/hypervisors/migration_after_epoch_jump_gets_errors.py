"""A VM migrates while its old host's agent is down. It may get errors only if the disk's owner may have lost its unflushed writes.
Here the disk has had one wait ended by `host waive` after a cold start of the registry, long before this VM was booted. The control has not."""
import os, sys
from rigs.sites import *
from rigs.vguest import *
control, ash, birch, cedar, dogwood = Machine('control', 'controller'), *(Machine(name, 'agent') for name in ('ash', 'birch', 'cedar', 'dogwood'))
start_all(); create(ash); protect(dogwood)
for machine in control, ash, dogwood: machine.cut_power()
control.start(); ash.start(); hosts_up(ash)
assert until(lambda: tw('disk show db')['waiting']); tw('host waive dogwood'); assert until(lambda: ash.write(NEW))
tw('disk create other --size 16M --host ash'); guests, statuses = {}, {}
for disk in 'other', 'db':
    guest = guests[disk] = Guest().connect(tw(f'disk attach {disk} --host birch')['socket']); assert guest.write(5) == OK and guest.flush() == OK
sockets = {disk: tw(f'disk attach {disk} --host cedar --successor')['socket'] for disk in guests}
birch.kill()
for disk, guest in guests.items():
    guest.migrate(sockets[disk]); tw(f'disk handover {disk} --to cedar')
    statuses[disk] = guest.write(6, seconds=20)
    print(f'{disk}, at epoch {tw(f"disk show {disk}")["epoch"]}: the first write after the migration has status {statuses[disk]}')
assert statuses['other'] == OK, 'the control failed'
verdict(statuses['db'] != OK, 'the guest gets errors until it reboots, although nothing was lost', 'the guest carries on')
