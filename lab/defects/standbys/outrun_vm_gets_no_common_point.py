"""A VM of two disks is protected with async standbys while its guest writes one disk at twice what the link carries. That disk's standby is sent
instants of its own, and no cut is among them. So the VM never gets a common point, although the link could carry both disks in 6 s."""
from rigs.mirrors import *
start('--uplink', '50MB', '--compression', 'off')
tw('disk create db --size 256M --host ash --vm web'); tw('disk create root --size 16M --host ash --vm web'); fill('ash', 'db', 256 * MIB)
writer = guest('ash', 'db', '--rw=randwrite --bs=64k --iodepth=8 --rate=100m --size=256M', 100)
time.sleep(2); tw('vm protect web --to birch')
has_point = until(lambda: 'seeding' not in (standby('db')['state'], standby('root')['state']), 50, 0.5)
assert writer.poll() is None, 'the guest has ended'
print('alerts:', alerts())
verdict(not has_point, 'the VM has no common point after 50 s', 'the VM has a common point')
