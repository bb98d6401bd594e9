"""A guest on TCP is idle when its agent restarts, so it does not connect again yet. `qemu-img info` looks at its export and says goodbye.
The guest's own reconnection now counts as a new run. If a migration has begun meanwhile, that run is refused, and the guest's writes fail.
It needs exports_rig.py.

    control      nothing looks at the export
    controller   no migration begins, but the controller is down"""
from rigs.exports_rig import *

site = Site('ash', 'birch')
tw('disk create db --size 16M --host ash'); attached = tw('disk attach db --host ash')
options = f'driver=nbd,server.type=inet,server.host={site.ip("ash")},server.port=7600,export={attached["nbd_export"]},reconnect-delay=10'
guest = sp.Popen(['timeout', '40', 'stdbuf', '-oL', 'qemu-io', '--image-opts', options], stdin=sp.PIPE, stdout=sp.PIPE, stderr=sp.STDOUT, text=True, bufsize=1)
atexit.register(guest.terminate)
def writes():
    guest.stdin.write('write -f -P 1 0 4k\n')
    return 'ops;' in next((line for line in guest.stdout if 'ops;' in line or 'failed:' in line), '')
assert writes()
site.restart('ash', signal.SIGTERM); time.sleep(5); site.await_hosts()
if not IS_CONTROL: sh(f"qemu-img info '{attached['nbd_uri']}'")
if 'controller' in sys.argv: site.end('controller')
else: tw('disk attach db --host birch --successor --from ash')
verdict(not writes(), "the holder's write has failed or hung", "the holder has written")
