"""A client writes through the plain export on birch, whose agent then restarts while the client is idle. The client may come back with its cache, so the
disk must not be reverted (P275, P83). The controller is new, and the upgrade has not been finished. An agent that cannot tell of that client must not
pass for one that has seen none.

    owner       ash, which owns the disk, still runs the previous release
    forwarder   birch does
    control     the upgrade has been finished"""
from rigs import hosts_rig
from rigs.hosts_rig import *
from rigs.releases import previous_binary

OLD = previous_binary()
def boot(host):
    hosts_rig.BIN = OLD if {'ash': 'owner', 'birch': 'forwarder'}[host] in sys.argv else BIN
    agent(host); hosts_rig.BIN = BIN

earlier = spawn(f'{OLD} controller --listen {ENV["TIDEWATER_CONTROLLER"]} --store {ROOT}/store', 'controller')
boot('ash'); boot('birch'); await_('the hosts', hosts_up); create('db', 'ash', 16); earlier.terminate(); earlier.wait(); start()
if IS_CONTROL: await_('the finish', lambda: tell('upgrade finish').returncode == 0)
await_('the snapshot', lambda: tell('snapshot create db --name before').returncode == 0)
client = nbd.NBD(); client.connect_uri(follow('db', 'birch')); client.pwrite(b'2' * 4096, 0); client.flush()
stop('birch'); boot('birch'); await_('the hosts', hosts_up)
# A guest that may be reconnecting counts for some seconds.
is_reverted = until(lambda: tell('snapshot revert db --name before').returncode == 0, 30)
if is_reverted: verdict(True, 'the disk was reverted, although a client that has written may come back')
tw('disk attach db --host ash')
verdict(not until(lambda: tell('snapshot revert db --name before').returncode == 0, 60), 'the advice does not let the revert go ahead', 'the revert is refused until the disk is attached')
