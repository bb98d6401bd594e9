"""`chown -R` runs over the data directory of a running agent, and changes no owner, as configuration management does. The agent serves on and flushes succeed. Any time later it is killed
and restarted. No power is lost and /dev/shm is left alone, but acknowledged writes are gone and the guest is disconnected. An agent's crash must lose no acknowledged write (P3, P172).

    control   no chown
    chmod     `chmod -R go-rwx` instead"""
from rigs.core_rig import *

ash, birch = Host('ash'), Host('birch')
start()
tw('disk create db --size 16M --host ash'); tw('standby add db --to birch'); await_('the standby', lambda: show('db')['standby']['state'] == 'current')
lost = []
for value in range(1, 6):
    guest = birch.connect('follow/db', 30); guest.flush()
    if not IS_CONTROL: sh(f'chmod -R go-rwx {ash.dir}' if 'chmod' in sys.argv else f'chown -R root: {ash.dir}')
    guest.pwrite(bytes(4096), 0); guest.flush(); time.sleep(3)
    for block in range(200): guest.pwrite(bytes([value]) * 4096, block * 4096)
    ash.kill(); ash.boot()
    data = read_disk(birch, 'follow/db'); lost.append(sum(data[block * 4096] != value for block in range(200)))
    say(lost[-1], 'of 200 acknowledged writes are gone. The guest is', 'disconnected' if drive.read(guest, 0) is None else 'still connected')
verdict(any(lost), f'five kills of the agent lost {lost} acknowledged writes', 'no acknowledged write was lost')
