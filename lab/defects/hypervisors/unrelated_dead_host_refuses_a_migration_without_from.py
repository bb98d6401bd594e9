"""A disk has been detached once, and no guest was ever fenced. A host that never had it is down, and the controller restarts, as in an
upgrade. `disk attach --successor` without `--from` is now refused, and blames a guest on that host. It needs exports_rig.py.

    control   that host is up"""
from rigs.exports_rig import *

site = Site('ash', 'birch', 'cedar')
for line in 'create db --size 16M', 'attach db', 'detach db', 'attach db': attached = tw(f'disk {line} --host ash')
guest = open_nbd(attached['nbd_socket_uri']); assert write(guest, 1) == 'done'
if not IS_CONTROL: site.end('cedar')
site.restart('controller', signal.SIGTERM); time.sleep(10)
done = run('disk attach db --host birch --successor')
verdict(done.returncode, done.said, 'the disk has a successor')
