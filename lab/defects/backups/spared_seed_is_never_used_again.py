"""A standby is added on a host that is down and has the disk's stale copy. The owner's agent is stopped for 8 s meanwhile, as in an upgrade.
That spares the seed, and nothing discards it again once the owner is back. The whole disk is then sent, although no block has changed.

    control   the owner's agent keeps running"""
from rigs.damage_rig import *


def received_mib():
    return json.loads(sh('ip -j -s link show ash'))[0]['stats64']['tx']['bytes'] // MIB


hosts('ash birch')
ash, birch = H.values()
tw('disk create db --size 64M --host ash')
guest = ash.connect('follow/db')
fill(guest, 64)
guest.shutdown()
tw('move start db --to birch --wait')
time.sleep(1)
ash.kill()
tw('standby add db --to ash --sync')
time.sleep(8)
if not IS_CONTROL:
    birch.stop()
    time.sleep(8)
    birch.boot()
time.sleep(10)
before = received_mib()
ash.boot()
await_('the standby', lambda: in_sync('db'))
sent = received_mib() - before
verdict(sent > 32, f'{sent} MiB were sent for an unchanged disk of 64 MiB. Copies: {copies("db")}', f'{sent} MiB were sent')
