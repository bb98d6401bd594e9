"""The registry is backed up while `vm recover` copies a large disk. The recovery completes. The operator keeps one new disk, which a guest
writes and flushes, and deletes the other. The registry is then restored. The deleted disk is back as one that has yet to be made, which fails,
and the leader deletes its sibling with it. With `control`, the backup is taken after the recovery has ended."""
from rigs.operator_rig import *
begin('ash', 'birch')
tw('disk create root --size 4M --host ash --vm web'); tw('disk create data --size 512M --host ash --vm web')
h = conn('ash', 'follow/data'); chunk = os.urandom(4 << 20)
for at in range(0, 512 << 20, 4 << 20): h.pwrite(chunk, at)
h.flush(); h.shutdown(); tw('vm protect web --to birch'); current('root'); current('data'); time.sleep(1)
recovery = background('vm', 'recover', 'web', '--as', 'web2')
assert until(lambda: tw('disk show web2-data'), 10, 0.001)
if not CONTROL: backup = back_up(); assert show('web2-data')['epoch'] == 0, 'the recovery was too quick'
assert recovery.wait() == 0
if CONTROL: backup = back_up()
tw('disk delete web2-data')
export = attach('birch', disk='web2-root'); h = conn('birch', export); assert writes(h, NEW); h.shutdown(); del h
assert until(lambda: tw('disk detach web2-root --host birch'), 40, 0.5)  # The VM is shut down.
time.sleep(2); image = show('web2-root')['copies'][0]['path']
restore(backup); start_controller(); hosts_up('ash', 'birch'); until(lambda: not os.path.exists(image), 15)
print('disks:', [d['name'] for d in tw('disk list')], '; alerts:', alerts(), '; the image exists:', os.path.exists(image))
verdict(not os.path.exists(image), 'a restore has deleted a recovered disk with its flushed writes', 'the disk is still there')
