"""An owner loses power just after a write that its asynchronous standby has. When it is back, its storage refuses that write, because the file
system is `full` or a `sector` can't be written. The disk is down, and the alert blames the standby and says to remove it, although that is the one
healthy copy. With the argument `control`, the storage is healthy."""
import os, re, sys, time
from rigs import drive, rig
from rigs.drive import connect, flush, read, write
fault, = sys.argv[1:]
ash = drive.Drive('ash')
rig.start()
image = rig.tw('disk create db --size 256M --host ash')['copies'][0]['path']
guest = connect('ash', 'db'); assert write(guest, 1, 0) and write(guest, 1, 1) and flush(guest)
rig.tw('standby add db --to birch'); rig.current('db'); time.sleep(6)
sector = ash.place(image, 4096)
if fault == 'full':
    for mib in range(1, 65): guest.pwrite(bytes([2]) * (1 << 20), mib << 20)
guest.pwrite(bytes([2]) * (1 << 20), 4096)
assert rig.until(lambda: read(connect('birch', 'db'), 1) == 2, 10, 0.02)
ash.cut_power(rig.agents['ash']['p']); ash.mount()
if fault == 'full': ash.fill()
if fault == 'sector': ash['bad_start'], ash['bad_end'] = sector, sector + 512
rig.agent('ash')
def serves(): return (h := connect('ash', 'db', 2)) and read(h, 0, 2) == 1
if rig.until(serves, 15): drive.verdict(False, '', 'the disk did not wait')
advice = ' '.join(alert['message'] for alert in rig.tw('alerts') if alert['kind'] == 'copy_error'); print(advice)
for command in re.findall('`tidewater ([^`]*)`', advice): rig.tw(command.replace('NEW', 'saved'))
assert rig.until(serves, 20), 'the commands did not end the wait'
saved = connect('birch', 'saved', 2)
drive.verdict(not saved or read(saved, 1) != 2, 'an operator who follows the alert deletes the only copy on healthy storage', "the standby's data was saved first")
