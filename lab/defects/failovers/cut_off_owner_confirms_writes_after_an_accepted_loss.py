"""A host is cut off from the controller and from its disk's asynchronous standby, and its guest runs on. An operator takes it for dead, does not
power it off, and runs `failover --accept-loss`. Two copies then confirm writes (P11), and those of the old one end up only in a kept copy (P1).
With `control` the host is powered off first, as protection.md says."""
from rigs.core_rig import *

ash, birch = Host('ash'), Host('birch')
start('--avoid-slow-after never')
tw('disk create db --size 16M --host ash')
guest = ash.connect('follow/db')
fill(guest, 1)
tw('standby add db --to birch')
await_('the standby', lambda: show('db')['standby']['state'] == 'current')
ash.deafen(birch.ip)
birch.deafen(ash.ip)
ash.sh('nft add chain ip f o "{ type filter hook output priority 0; }"; nft add rule ip f o tcp dport 7400 drop')
if IS_CONTROL:
    ash.power_off()
await_('the failover', lambda: run('failover --host ash --accept-loss 1h').returncode == 0)
fill(birch.connect('follow/db'), 1)
try:
    wait_for(guest, guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b'x' * 4096)), 0, flags=nbd.CMD_FLAG_FUA), 10)
    is_confirmed = True
except (nbd.Error, TimeoutError):
    is_confirmed = False
verdict(is_confirmed, 'the old owner has confirmed a flushed write after the new one', 'only the new owner confirms writes')
