"""The registry is backed up during the seconds in which a VM's failover is being prepared. The failover ends, its host recovers, and the
VM is attached and started there again. After a restore, the stored order goes on from its old stage. It finds no promotion under
way, takes them all for prepared, and fences the guest on that host, which is up and was attached long after the order was given."""
from rigs.loopback import *
begin('ash', 'birch'); disks = 'root', 'data'
for disk in disks:
    tw(f'disk create {disk} --size 16M --host ash --vm web'); protect(disk, 'birch', '--sync'); attach('ash', disk=disk)
assert until(lambda: all(show(disk)['standby']['can_promote'] for disk in disks), 10)
agents['ash']['p'].send_signal(signal.SIGSTOP); agents['birch']['p'].send_signal(signal.SIGSTOP)
order = spawn([BIN, *'failover --host ash --wait'.split()], 'failover'); time.sleep(0.3); agents['birch']['p'].send_signal(signal.SIGCONT)
assert until(lambda: 'preparing' in open(back_up()).read().lower().replace('is_preparing', ''), 10), 'the order was not seen being prepared'
backup = f'{ROOT}/registry.json'; assert order.wait() == 0, log('failover')
agents['ash']['p'].send_signal(signal.SIGCONT); hosts_up('ash'); time.sleep(2)
guests = [connect('ash', attach('ash', disk=disk)) for disk in disks]; assert all(writes(guest, OLD) for guest in guests)
for disk in disks: current(disk)

restore(backup); start_controller(); hosts_up('ash', 'birch'); time.sleep(10)
served = [writes(guest, NEW) for guest in guests]
state = f'the guest on ash can write its disks: {served}; fenced: {[show(disk)["fenced"] for disk in disks]}'
verdict(not all(served), 'nobody has given a command since the restore, and ' + state, state)
