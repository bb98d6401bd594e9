"""A host with four standbys is away while each of their guests overwrites 96 MiB. The guests are idle when it returns. It has room for two of
those catch-ups at a time, and gets that room back after each. But all four begin at once, each stages a part, and none can end.
With `control`, only one guest has written."""
from rigs.mirrors import *
os.mkdir(f'{ROOT}/birch'); sp.run(['mount', '-t', 'tmpfs', '-o', 'size=620M', 'none', f'{ROOT}/birch'], check=True); mounts.append(f'{ROOT}/birch')
def free(): s = os.statvfs(f'{ROOT}/birch'); return s.f_bavail * s.f_frsize // MIB
start('--uplink', '100MB')
disks, data = ['a', 'b', 'c', 'd'], {}
for disk in disks: tw(f'disk create {disk} --size 96M --host ash'); data[disk] = fill('ash', disk, 96 * MIB); tw(f'standby add {disk} --to birch'); current(disk)
stop('birch'); print('free on birch:', free(), 'MiB'); assert free() > 2 * 96
for disk in disks[:1 if 'control' in sys.argv else 4]: data[disk] = fill('ash', disk, 96 * MIB)
agent('birch'); time.sleep(3)
have_caught_up = until(lambda: all(standby(disk)['state'] == 'current' for disk in disks), 90, 0.5)
print('free on birch:', free(), 'MiB;', {disk: (standby(disk)['state'], standby(disk).get('error')) for disk in disks}, alerts())
if have_caught_up and any(read_all('birch', disk) != data[disk] for disk in disks): verdict(True, 'a standby differs from its disk', '')
verdict(not have_caught_up, 'the guests have been idle for 90 s, and standbys whose host has room for any two of their catch-ups are stuck', 'every standby is current')
