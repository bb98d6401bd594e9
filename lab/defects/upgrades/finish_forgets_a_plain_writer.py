"""A client writes through the plain export on birch during an upgrade, and is then idle while the agents are restarted for it. It may come back
with its cache, so the disk must not be reverted (P275, P83). Until `upgrade finish` that is refused. Afterwards the owner's empty note of writers
passes for a no, although nothing was noted until then. The client then writes over the reverted disk.

    previous   the client writes while both agents run the previous release
    early      with `previous`, the client's agent is upgraded first, so that no agent of this release ever sees the client
    mixed      both run this one, and only the finish is still to come
    control    the client writes after the finish"""
from rigs import hosts_rig
from rigs.hosts_rig import *
from rigs.releases import previous_binary

OLD = previous_binary()
def boot(host, binary=BIN): hosts_rig.BIN = binary; agent(host); hosts_rig.BIN = BIN
def finish(): await_('the finish', lambda: tell('upgrade finish').returncode == 0); time.sleep(2)
def write(byte):
    client = nbd.NBD(); client.connect_uri(follow('db', 'birch')); client.pwrite(byte * 4096, 0); client.flush(); return client

earlier = spawn(f'{OLD} controller --listen {ENV["TIDEWATER_CONTROLLER"]} --store {ROOT}/store', 'controller')
for host in 'ash', 'birch': boot(host, OLD if 'previous' in sys.argv else BIN)
await_('the hosts', hosts_up); create('db', 'ash', 16); earlier.terminate(); earlier.wait(); start()
await_('the snapshot', lambda: tell('snapshot create db --name before').returncode == 0)
if IS_CONTROL: finish()
client = write(b'2')
for host in sorted(['ash'] * ('previous' in sys.argv) + ['birch'], reverse='early' in sys.argv): stop(host); boot(host); time.sleep(1); await_('the hosts', hosts_up)
if not IS_CONTROL: finish()
# A guest that may be reconnecting counts for some seconds.
is_reverted = until(lambda: run('snapshot revert db --name before').returncode == 0, 30)
if is_reverted: write(b'3')
else: tell('snapshot revert db --name before')
verdict(is_reverted, 'the disk was reverted, and the client that had written has come back and written again', 'the revert is refused')
