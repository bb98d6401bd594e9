"""A VM of two disks is protected with async standbys, on a host that has room for the data disk's 128 MiB once more, and half as much again.
The guest then overwrites that disk at twice what the link carries. The standby stages an instant, and as it applies that, it must save
as much again for the common point. It keeps both until the end, so it gives the common point up, and gets no other while the guest goes on.
With `control`, the host has room for both."""
from rigs.mirrors import *
size = '640M' if 'control' in sys.argv else '360M'
os.mkdir(f'{ROOT}/birch'); sp.run(['mount', '-t', 'tmpfs', '-o', f'size={size}', 'none', f'{ROOT}/birch'], check=True); mounts.append(f'{ROOT}/birch')
start('--uplink', '30MB', '--compression', 'off')
tw('disk create db --size 128M --host ash --vm web'); tw('disk create root --size 16M --host ash --vm web'); fill('ash', 'db', 128 * MIB)
tw('vm protect web --to birch'); current('db'); current('root')
writer = guest('ash', 'db', '--rw=randwrite --bs=64k --iodepth=8 --rate=60m --size=128M', 100)
has_lost_it = until(lambda: 'seeding' in (standby('db')['state'], standby('root')['state']), 40, 0.5)
assert writer.poll() is None, 'the guest has ended'
print(alerts(), standby('db').get('error')); kill('ash')
sp.run(['mount', '-o', 'remount,size=900M', f'{ROOT}/birch'], check=True); until(lambda: 'host_down' in alerts(), 20, 0.5)
code, _, error = run('vm recover web --as saved'); print('vm recover: exit', code, error)
verdict(has_lost_it or code, 'the VM has lost its common point, and cannot be recovered', 'the VM has been recovered from its common point')
