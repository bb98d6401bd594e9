"""A guest uses its attachment over TCP, with QEMU's NBD client and `reconnect-delay`. It is idle when its agent restarts, so it does not
connect again yet. A second boot of the VM on the attachment's Unix socket is then let in, overwrites the guest's flushed block, and is
ended. The first guest connects again, gets no error, and carries on with a disk that has changed under it.
Right would be to refuse the second boot. At the least the first guest must get errors afterwards.

    control   the agent does not restart"""
from rigs.exports_rig import *

site = Site('ash')
tw('disk create db --size 16M --host ash'); attached = tw('disk attach db --host ash')
options = f'driver=nbd,server.type=inet,server.host={site.ip("ash")},server.port=7600,server.keep-alive=on,export={attached["nbd_export"]},reconnect-delay=10'
guest = sp.Popen(['stdbuf', '-oL', 'qemu-io', '--image-opts', options], stdin=sp.PIPE, stdout=sp.PIPE, stderr=sp.STDOUT, text=True, bufsize=1); started.append(guest)
def do(command):
    guest.stdin.write(command + '\n'); said = guest.stdout.readline()
    while 'ops;' not in said and 'failed:' not in said: said += guest.stdout.readline() or cannot('qemu-io has ended')
    return 'other data' if 'Pattern verification' in said else 'an error' if 'failed:' in said else 'success'
assert do('write -f -P 1 0 4k') == 'success'
runs = [show('db')['holder']['run']]
if not IS_CONTROL: site.restart('ash', signal.SIGTERM)
time.sleep(5); site.await_hosts()
second = sh(f"timeout 20 qemu-io -f raw -c 'write -f -P 2 0 4k' '{attached['nbd_socket_uri']}'", False)
runs.append(show('db')['holder']['run'])
read, written = do('read -P 1 0 4k'), do('write -f -P 3 4k 4k')
runs.append(show('db')['holder']['run'])
story = f'the second boot {"wrote" if second.returncode == 0 else "was refused"}. The first guest then got {read} from a read of its own block, and {written} from a write. Runs: {runs}'
verdict(second.returncode == 0 and written == 'success', story, story)
