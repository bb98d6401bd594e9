"""A protected VM writes its four disks, and its standbys' drive is slow. The streams then move the common point on without a pause, and each
connection to a standby's export waits for several such steps, and makes one of its own."""
from rigs.bad_sectors import Drive
from rigs.mirrors import *
DISKS, DELAY = ['a', 'b', 'c', 'd'], 0.01
drive = Drive('birch'); start()
for disk in DISKS: tw(f'disk create {disk} --size 4M --host ash --vm web')
tw('vm protect web --to birch'); [current(disk) for disk in DISKS]
for disk in DISKS: guest('ash', disk, '--rw=randwrite --bs=4k --rate_iops=20 --size=512k', 120)
drive['delay_micros'] = int(DELAY * 1e6); time.sleep(5); waits = []
for disk in DISKS * 2:
    began = time.time()
    try: conn('birch', disk).shutdown(); waits.append(time.time() - began)
    except nbd.Error as error: print(error); waits.append(float('inf'))
drive['delay_micros'] = 0; print([round(wait, 2) for wait in waits])
verdict(max(waits) > 3, 'opening an export takes more than 3 s, or is refused after 4 s', f'opening an export takes at most {max(waits):.2f} s')
