"""A standby of a small disk fills its host's file system with its own journal, and then never advances again, not even once the
guest is idle. There is no fault.

The disk has 128 MiB, and the standby's host has over 600 MiB free. For some seconds the guest writes faster than the link. The catch-up
keeps every version of every block in the journal, until the file system is full. Each new stream goes on from that journal, and is
refused for lack of space. A second disk's sync standby on that host is stopped too. Then the guest stops, and the script waits 35 s."""
from rigs.mirrors import *
os.mkdir(f'{ROOT}/birch'); sp.run(['mount', '-t', 'tmpfs', '-o', 'size=700M', 'none', f'{ROOT}/birch'], check=True); mounts.append(f'{ROOT}/birch')
def free(): s = os.statvfs(f'{ROOT}/birch'); return s.f_bavail * s.f_frsize // MIB
start('--uplink', '40MB', '--compression', 'off', names=('ash', 'birch', 'cedar'))
tw('disk create db --size 128M --host ash'); fill('ash', 'db', 128 * MIB); tw('standby add db --to birch'); current('db')
tw('disk create other --size 32M --host cedar'); tw('standby add other --to birch --sync'); current('other')
print('free on birch:', free(), 'MiB')
guest('ash', 'db', '--rw=randwrite --bs=64k --iodepth=8 --rate=200m --size=128M', 20).wait(60)
fill('cedar', 'other', 32 * MIB)
has_caught_up = until(lambda: standby('db')['state'] == standby('other')['state'] == 'current', 35, 0.5)
folder = os.path.dirname(path_of('db', 'birch'))
print('free on birch:', free(), 'MiB; files:', {name: os.stat(f'{folder}/{name}').st_blocks // 2048 for name in os.listdir(folder) if name[:4] in ('jour', 'spil', 'imag')})
for disk in 'db', 'other': print(disk, {key: standby(disk).get(key) for key in ('state', 'lag_seconds', 'can_promote', 'error')})
verdict(not has_caught_up, 'the guests have been idle for 35 s, and the standby of a 128 MiB disk is stuck behind its own journal', 'both standbys are current')
