"""A host has two drives, and the device of one stops taking writes while the agent runs. (Its loop device lies on a file system that is frozen.)
A guest's write to a disk on that drive hangs. The runbook says that `drive_unavailable` reports a drive that gives no response.
So some alert must fire within 60 s. The disk has no standby, whose lag would raise an alert of its own."""
from rigs.hosts import *
ctl, ash = Host('ctl', 'controller'), Host('ash', drives=1)
drive, shelf = ash.mounts[1], f'{ROOT}/shelf'
sh(f'''set -e; umount {drive}; mkdir {shelf}; truncate -s 600M {shelf}.dev; mkfs.ext4 -q {shelf}.dev; mount -o loop {shelf}.dev {shelf}
    mv {drive}.dev {shelf}/drive.dev; mount -o loop {shelf}/drive.dev {drive}''')
start_all()
disk = next(name for name in ('a', 'b', 'c', 'd') if tw(f'disk create {name} --size 16M --host ash')['copies'][0]['path'].startswith(drive))
assert not alerts() and ash.write(OLD, export=disk)
guest = ash.connect(disk); sh(f'fsfreeze -f {shelf}')
try:
    cookie = send(guest, NEW, 0); assert not finish(guest, cookie, 3), 'the write did not hang'
    has_fired = until(alerts, 60) or finish(guest, cookie, 1)
    print('alerts:', alerts(), '; drives:', [d['problem'] for d in tw('host drives ash')], '; serving:', show(disk)['serving'])
finally: sh(f'fsfreeze -u {shelf}')
verdict(not has_fired, 'a drive and its guest have hung for 60 s, and no alert has fired', 'an alert fired, or the guest carried on')
