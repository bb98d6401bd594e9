"""A guest has changed 16,384 scattered blocks, which is 64 MiB. Its drive reads 200 blocks a second, so a backup should take about 90 s.
The push asks for all of them at once, and gives each 60 s, counting its time in the queue. So it says that the host "has gone silent", while that
answers without a pause. All four tries end so, and the push exits 1 after 255 s. Every later push has at least as much to read.

docs/archives.md lists no such limit, and P6 lets slowness cost only time. With `control`, 6,000 blocks have changed."""
from rigs.archive_rig import *

ash = Host('ash', '--reserve 8M', drive=True, size='600M'); start(); place = new_archive()
tw('disk create db --size 256M'); tw(f'archive push {place} db')
h, block = ash.connect('follow/db'), nbd.Buffer.from_bytearray(bytearray(os.urandom(4096)))
for n in range(6000 if IS_CONTROL else 16384):
    h.aio_pwrite(block, 3 * n * 4096)
    while h.aio_in_flight() > 32: h.poll(100)
while h.aio_in_flight(): h.poll(100)
h.flush(); time.sleep(3); ash.drive['read_delay_micros'] = 5000
began, pushing, tries = time.time(), begin(f'archive push {place} db'), set()
while pushing.poll() is None and len(tries) < 3 and time.time() < began + 300:
    time.sleep(3); tries |= {it['name'] for it in tw('backup list db') if it['state'] == 'open'}
say(f'after {time.time() - began:.0f} s the exit is {pushing.poll()}, and the backup has been begun {len(tries)} times'); ash.drive['read_delay_micros'] = 0
verdict(pushing.poll() != 0, 'the push keeps throwing its work away, although nothing has failed', 'the push has ended well')
