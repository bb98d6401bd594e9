"""An async standby's link carries 1 MB/s, and its guest writes 100 MiB at 5 MB/s. So the standby lacks most of that for over a minute.
Its `bytes_remaining`, and that of a move to it, must be true or say that they are not known (P145).

    cut       the standby is cut off instead
    control   the link is not limited"""
from rigs.core_rig import *

ash, birch, cedar = (Host(name, size='400M') for name in ('ash', 'birch', 'cedar')); start()
tw('disk create db --size 128M --host ash'); tw('standby add db --to birch')
await_('the standby', lambda: show('db')['standby']['state'] == 'current'); time.sleep(2)
def received(): return int(birch.sh('cat /proc/net/dev').split('eth0:')[1].split()[0])
before = received()
if IS_CONTROL: pass
elif 'cut' in sys.argv: birch.deafen(ash.ip); await_('the break', lambda: show('db')['standby']['error'])
else: ash.cap('8mbit')
inside = f'nsenter -n -t {ash.p.pid}'
sh(f'{inside} fio --thread --name=guest --ioengine=nbd --uri=nbd://{ash.ip}:7600/db --rw=write --bs=1M --size=100M --refill_buffers --end_fsync=1 --rate=5m'); time.sleep(8)
standby = show('db')['standby']; tw('move start db --to birch --hold'); time.sleep(2); moves = tw('move list'); lacks = 100 * MIB - (received() - before)
figures = {'`disk show`': standby['bytes_remaining'], **{f'`move list`, line {line}': it['bytes_remaining'] for line, it in enumerate(moves, 1) if not it['is_unheard']}}
wrong = [f'{name} gives {it / MIB:.0f} MiB' for name, it in figures.items() if it is not None and it < lacks / 2]
verdict(wrong, f'the standby lacks at least {lacks / MIB:.0f} MiB, and {" and ".join(wrong)}', 'the figures are true')
