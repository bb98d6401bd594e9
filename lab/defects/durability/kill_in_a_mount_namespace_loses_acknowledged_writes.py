"""The agent runs in a mount namespace of its own, as in a container or under systemd's PrivateTmp or ProtectSystem, with the host's /dev/shm. A disk has a sync standby.
The agent is killed and restarted. No power is lost and /dev/shm is left alone, but acknowledged writes are gone, also from the standby that had them, and the guest is disconnected.
An agent's crash must lose no acknowledged write (P3, P172).

    control   the agent has no namespace of its own"""
from rigs.core_rig import *

ash, birch = Host('ash', wrap='' if IS_CONTROL else 'unshare -m'), Host('birch')
start()
tw('disk create db --size 16M --host ash'); tw('standby add db --to birch --sync')
lost = []
for value in range(1, 7):
    await_('the standby', lambda: in_sync('db')); guest = birch.connect('follow/db', 30); guest.flush()
    for block in range(200): guest.pwrite(bytes([value]) * 4096, block * 4096)
    ash.kill(); ash.boot()
    data = read_disk(birch, 'follow/db'); lost.append(sum(data[block * 4096] != value for block in range(200)))
    say(lost[-1], 'of 200 acknowledged writes are gone. The guest is', 'disconnected' if drive.read(guest, 0) is None else 'still connected'); time.sleep(1.5)
verdict(any(lost), f'six kills of the agent lost {lost} acknowledged writes', 'no acknowledged write was lost')
