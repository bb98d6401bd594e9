"""A disk is attached, and filled with `qemu-img convert` through its `nbd_uri`. That tool says goodbye and exits. Its host's agent is then
upgraded from version 10. The new agent has no note of the goodbye, so it takes the tool for an idle guest, and refuses the VM's boot on the
Unix sockets for good. It needs exports_rig.py.

    control   the agent is restarted without an upgrade"""
from rigs.exports_rig import *

site = Site('ash', binary=os.path.abspath(os.environ['TIDEWATER_PREVIOUS_BINARY']))
site.binary['controller'] = BIN; site.restart('controller', signal.SIGTERM); site.await_hosts()
tw('disk create db --size 16M --host ash'); attached = tw('disk attach db --host ash')
sh(f"truncate -s 16M image && qemu-img convert -n -f raw -O raw image '{attached['nbd_uri']}'")
if not IS_CONTROL:
    # Version 10 kept no list of guests, so the last release stands in for it without its own.
    site.end('ash', signal.SIGTERM); sh('find . -name runs.json -print -delete | grep .'); site.binary['ash'] = BIN
site.restart('ash', signal.SIGTERM); time.sleep(5); site.await_hosts()
boot = sh(f"timeout 20 qemu-io -f raw -c 'write -f -P 2 0 4k' '{attached['nbd_socket_uri']}'", False)
verdict(boot.returncode, f'the boot is refused: {boot.said}', 'the boot has written')
