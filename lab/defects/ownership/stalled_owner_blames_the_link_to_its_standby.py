"""An owner loses power just after writes that its asynchronous standby has. When it is back, its drive stops answering while it takes those writes
back. The alert blames a slow link, and says to remove the standby, which is the one healthy copy. With the argument `control`, the drive is healthy."""
import os, re, sys, time
from rigs import drive, rig
from rigs.drive import connect, flush, read, write
ash = drive.Drive('ash')
rig.start()
image = rig.tw('disk create db --size 256M --host ash')['copies'][0]['path']
guest = connect('ash', 'db'); assert write(guest, 1, 0) and flush(guest)
rig.tw('standby add db --to birch'); rig.current('db'); rig.tw('rack set rbirch --uplink 16MB'); time.sleep(6)
for mib in range(1, 33): guest.pwrite(bytes([2]) * (1 << 20), mib << 20)
assert rig.until(lambda: read(connect('birch', 'db'), 32 * 256) == 2, 10, 0.02)
ash.cut_power(rig.agents['ash']['p']); ash.mount(); before = os.stat(image).st_mtime_ns
rig.agent('ash'); assert rig.until(lambda: os.stat(image).st_mtime_ns != before, 15, 0.005)
ash['hung'] = int('control' not in sys.argv)
def advice(): return [alert['message'] for alert in rig.tw('alerts') if alert['kind'] == 'copy_error']
try: rig.until(advice, 10); time.sleep(3); said = ' '.join(advice()); print(said)
finally: ash['hung'] = 0
drive.verdict('standby remove' in said and 'disk recover' not in said, 'an operator who follows the alert deletes the only copy on healthy storage', 'no alert gives that advice')
