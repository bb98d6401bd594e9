"""A disk is moved away, its guest rewrites 300 MiB, and it is moved back. Its drive is then to be emptied onto the host's other drive, which has plenty of room. There is no fault.
The agent refuses that for a day, because it counts `replaced-stale.raw` among the files that the guest would have to wait for (P163).

    control   the guest rewrites only 30 MiB"""
from rigs.core_rig import *

SECOND = f'{ROOT}/second'
sh(f'mkdir {SECOND} && mount -t tmpfs -o size=2G none {SECOND}')
rig.mounts.append(SECOND)
ash, birch = Host('ash', f'--drive {SECOND}', size='1500M'), Host('birch', size='1500M')
start()
await_('both drives', lambda: sum(bool(it['id']) for it in drives(ash)) == 2)
tw(f'host cordon ash --drive {SECOND}')
tw('disk create db --size 300M --host ash')
guest = ash.connect('follow/db')
fill(guest, 300)
tw('move start db --to birch --wait')
fill(guest, 30 if IS_CONTROL else 300)
tw('move start db --to ash --wait')
assert image('db', 'ash').startswith(ash.dir)
tw(f'host uncordon ash --drive {SECOND}')
tw('host cordon birch')
done = run(f'evacuate --host ash --drive {ash.dir} --wait', 45)
say(f'exit {done.returncode}:', done.said[-500:], run('evacuation list').said)
why = [line.split('why=')[-1] for line in log('ash').splitlines() if 'stays on its drive' in line]
verdict(not image('db', 'ash').startswith(SECOND), f'after 45 s the disk is still on the drive that is to be emptied: {why[-1:]}. Alerts: {alerts()}', 'the disk is on the other drive')
