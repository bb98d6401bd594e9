"""The drive of a move's source hangs while the move is copying, and the guest is idle. The move has `--give-up 5s`. It stands still, and no alert
says why. With `control`, it is the destination's drive that hangs."""
import os, sys
from rigs.hosts import *
Host('ctl', 'controller', '64M'); ash, birch = Host('ash'), Host('birch'); start_all()
tw('disk create db --size 16M --host ash'); h = ash.connect(); h.pwrite(os.urandom(8 << 20), 0); h.flush(); h.shutdown()
id = tw('move start db --to birch --limit 2MB --give-up 5s')['id']; assert until(lambda: tw(f'move show {id}')['bytes_sent'] > 1 << 20)
hung = birch if 'control' in sys.argv else ash
sh(f'fsfreeze -f {hung.dir}')
try: is_told = until(lambda: tw(f'move show {id}')['state'] in ('failed', 'completed') or 'drive_unavailable' in alerts(), 45); shown, firing = tw(f'move show {id}'), alerts()
finally: sh(f'fsfreeze -u {hung.dir}')
print(shown['state'], shown['error'], firing)
verdict(not is_told, f'the move is still {shown["state"]} after 45 s, with the alerts {firing}', 'the move has ended, or an alert names the drive')
