"""The owner's file system hangs (fsfreeze), while its guests write. The operator promotes each sync standby, as the runbook says. The guests
must then carry on. One more guest has a disk that was moved to birch earlier, and so has nothing on that drive.

Nine guests use vhost-user-blk, so that two share a thread, and one uses NBD. One guest on cedar is the control."""
from rigs.exports import *
from rigs.vguest import *
drive = file_system('ash', '2G'); start(names=('ash', 'birch', 'cedar'))
names, guests = [f'vm{n}' for n in range(8)], {}
for disk in names + ['nbd', 'remote', 'moved']:
    tw(f'disk create {disk} --size 16M --host ash')
    if disk != 'moved': tw(f'standby add {disk} --to birch --sync'); current(disk)
    host = 'cedar' if disk == 'remote' else 'ash'; attachment = tw(f'disk attach {disk} --host {host}')
    if disk == 'nbd': over_nbd = conn(host, attachment['nbd_export']); over_nbd.pwrite(b'x' * 4096, 0)
    else: guests[disk] = Guest().connect(attachment['socket']); assert guests[disk].write(1) == OK
tw('move start moved --to birch --wait'); assert guests['moved'].write(1) == OK; time.sleep(1)
freeze(drive)
writes = {disk: guest.submit(WRITE, 0, b'y' * 4096) for disk, guest in guests.items() if disk != 'moved'}
cookie = over_nbd.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(4096)), 0); over_nbd.poll(500)
writes['moved'] = guests['moved'].submit(WRITE, 0, b'y' * 4096)
promotions = [sp.Popen([BIN, 'standby', 'promote', disk], env=ENV, stdout=sp.DEVNULL) for disk in names + ['nbd', 'remote']]
assert all(p.wait(60) == 0 for p in promotions) and {d['owner'] for d in tw('disk list')} == {'birch'}, 'the promotions failed'
answered = set()
def all_answered():
    answered.update(disk for disk, guest in guests.items() if guest.wait(writes[disk], 0) == OK)
    if 'nbd' not in answered and over_nbd.poll(0) >= 0 and over_nbd.aio_command_completed(cookie): answered.add('nbd')
    return len(answered) == len(guests) + 1
until(all_answered, 35); waiting = sorted({*guests, 'nbd'} - answered)
print('birch owns every disk. Answered:', sorted(answered), 'Still waiting after 35 s:', waiting, 'Ash is up:', is_up('ash'))
verdict(waiting, f'{len(waiting)} guests still hang on the drive after their disks have been promoted', 'every guest carries on')
