"""An owner's drive hangs. Its guest is on a third host, which reaches the sync standby, but whose own peer port takes no connection.

The standby cannot ask that host, and takes that for a no. The failover is aborted after 30 s, names no cause, and the guest hangs on.

    promote   the operator gives `standby promote` in place of `failover --host`
    idle      the busy guest is on the standby's host, and the third host, which reaches only the controller, has an idle one
    control   the third host has no fault"""
import contextlib
import threading

from rigs.damage_rig import *


def write():
    with contextlib.suppress(nbd.Error):
        while True:
            guest.pwrite(b'B' * 4096, 0)
            guest.flush()
            time.sleep(0.05)


hosts('ash birch cedar', 'ash')
ash, birch, cedar = H.values()
make('db')
guest = third = cedar.connect('follow/db')
if 'idle' in sys.argv:
    guest = birch.connect('follow/db')
threading.Thread(target=write, daemon=True).start()
time.sleep(2)
if 'idle' in sys.argv and not IS_CONTROL:
    cedar.deafen(ash.ip)
    cedar.deafen(birch.ip)
elif not IS_CONTROL:
    cedar.sh('nft add rule ip f i iif eth0 tcp dport 7500 drop')
ash.drive['hung'] = 1
time.sleep(1)
done = do('standby promote db' if 'promote' in sys.argv else 'failover --host ash --wait')
verdict(show('db')['owner'] != 'birch', f'the disk stays on its hung drive: {done.said}', 'the standby has the disk')
