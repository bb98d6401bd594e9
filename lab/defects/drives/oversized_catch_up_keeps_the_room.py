"""A host with two standbys is away while one guest overwrites 192 MiB. The host has room for less than that. The other guest then overwrites
32 MiB, for which the host would have room. But the large catch-up, which can never end, keeps all of the room, so both standbys stay behind.
With `control`, the first guest has not written."""
from rigs.mirrors import *
os.mkdir(f'{ROOT}/birch'); sp.run(['mount', '-t', 'tmpfs', '-o', 'size=380M', 'none', f'{ROOT}/birch'], check=True); mounts.append(f'{ROOT}/birch')
def free(): s = os.statvfs(f'{ROOT}/birch'); return s.f_bavail * s.f_frsize // MIB
start('--uplink', '100MB'); data = {}
for disk, size in ('large', 192), ('small', 32):
    tw(f'disk create {disk} --size {size}M --host ash'); data[disk] = fill('ash', disk, size * MIB); tw(f'standby add {disk} --to birch'); current(disk)
stop('birch'); print('free on birch:', free(), 'MiB'); assert 96 < free() < 192
if 'control' not in sys.argv: data['large'] = fill('ash', 'large', 192 * MIB)
agent('birch'); assert 'control' in sys.argv or until(lambda: free() < 32, 60, 0.2); time.sleep(3)
data['small'] = fill('ash', 'small', 32 * MIB); time.sleep(3)
def has_caught_up(disk):
    try: return standby(disk)['state'] == 'current' and read_all('birch', disk) == data[disk]
    except nbd.Error: return False
is_current = until(lambda: has_caught_up('small'), 60, 0.5)
print('free on birch:', free(), 'MiB;', {disk: (standby(disk)['state'], standby(disk).get('error')) for disk in data}, alerts())
if not is_current: verdict(True, 'the guests have been idle for 60 s, and a standby is stuck behind a catch-up that can never end', '')
sp.run(['mount', '-o', 'remount,size=600M', f'{ROOT}/birch'], check=True)
verdict(not until(lambda: has_caught_up('large'), 60, 0.5), 'the large standby stays behind although room was made', 'both standbys have caught up')
