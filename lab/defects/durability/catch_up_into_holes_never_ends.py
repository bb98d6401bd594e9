"""A standby's agent is away while the guest writes 400 MiB into a new, empty disk. Each block is written once. The standby's host has over
700 MiB free, and the guest is idle when it returns. The catch-up fits into the journal, but is sealed only if there is room for it a second
time, so the standby stays behind for good. With `control`, the standby is removed and added again, and the same data then fits."""
from rigs.mirrors import *
os.mkdir(f'{ROOT}/birch'); sp.run(['mount', '-t', 'tmpfs', '-o', 'size=800M', 'none', f'{ROOT}/birch'], check=True); mounts.append(f'{ROOT}/birch')
def free(): s = os.statvfs(f'{ROOT}/birch'); return s.f_bavail * s.f_frsize // MIB
start()
tw('disk create db --size 400M --host ash'); fill('ash', 'db', MIB); tw('standby add db --to birch --sync'); current('db')
print('free on birch:', free(), 'MiB')
stop('birch')
if 'control' in sys.argv: tw('standby remove db')
fill('ash', 'db', 400 * MIB); agent('birch')
if 'control' in sys.argv: assert until(lambda: tw('standby add db --to birch --sync'), 20, 0.5)
has_caught_up = until(lambda: standby('db')['state'] == 'current', 45, 0.5)
folder = os.path.dirname(path_of('db', 'birch'))
print('free on birch:', free(), 'MiB; files:', {name: os.stat(f'{folder}/{name}').st_blocks // 2048 for name in os.listdir(folder) if name[:4] in ('jour', 'spil', 'imag')})
print({key: standby('db').get(key) for key in ('state', 'lag_seconds', 'can_promote', 'error')}, alerts())
verdict(not has_caught_up, 'the guest has been idle for 45 s, and a standby whose host has room for the whole disk is stuck', 'the standby is current')
