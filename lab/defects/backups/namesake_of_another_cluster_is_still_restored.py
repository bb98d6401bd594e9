"""Two clusters back up side by side to one archive. docs/archives.md says that a restore then asks which point is meant. In these two cases
it exits 0, and serves the other cluster's data (P260, P5).

    often     both have a disk `db`, and the other cluster has made 65 points since this one's last, as with periods of 15 minutes and a day
    vm        both have a VM `shop`, whose disks have different names
    control   both have a disk `db`, and the other has made one point"""
from rigs.oncall_rig import *

ARCHIVE, THERE = f'file://{ROOT}/archive --key {ROOT}/key', f'--controller {IP}:7401'
other, subject = ('root', '--vm shop') if 'vm' in sys.argv else ('db', 'db')
cluster('ash'); controller(number=1, store=f'{ROOT}/other'); ext4('birch'); agent('birch', '--reserve', '8M', *THERE.split())
assert until(lambda: any(it['up'] for it in tw(f'host list {THERE}')), 30, .2)
tw('disk create db --size 4M --host ash --vm shop'); put('db', b'A' * 4 * MIB)
tw(f'disk create {other} --size 4M --host birch --vm shop {THERE}'); h = conn('birch', other); h.pwrite(b'B' * 4 * MIB, 0); h.flush(); h.shutdown()
tw(f'archive init {ARCHIVE}'); tw(f'archive push {ARCHIVE} {subject}')
for _ in range(65 if 'often' in sys.argv else 1): tw(f'archive push {ARCHIVE} {subject} {THERE}')
tw('disk delete db'); restored = say(f'archive restore {ARCHIVE} {subject}')
assert restored.returncode == 0 or '--at' in restored.stdout
verdict(restored.returncode == 0 and contents(tw('disk list')[0]['name']) != b'A' * 4 * MIB, 'the restore exits 0, and has the data of the other cluster', 'no other data is served')
