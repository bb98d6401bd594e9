"""A return says `completed` with a destination that is not byte-identical, although the source had every byte right.

A host is evacuated. While its old image waits for the return, the drive changes one block, below the file system. The return checks only
the image's inode and time of change, sends nothing but the guest's changes, and makes that image the owner. Nothing ever compares the two."""
from rigs.mirrors import *
sp.run(f'truncate -s 300M {ROOT}/ash.dev; mkfs.ext4 -q -b 4096 {ROOT}/ash.dev; mkdir {ROOT}/ash; mount -o loop {ROOT}/ash.dev {ROOT}/ash', shell=True, check=True)
mounts.append(f'{ROOT}/ash'); start()
tw('disk create db --size 16M --host ash'); data = fill('ash', 'db', 16 * MIB)
evacuation = tw('evacuate --host ash --wait')['id']
tw('host wait ash --safe'); stop('ash')
with open(f'{ROOT}/ash.dev', 'r+b') as device:
    at = device.read().index(data[5 * MIB:5 * MIB + 4096]); device.seek(at); device.write(b'damaged')
agent('ash'); time.sleep(3)
code, result, error = run(f'evacuation return {evacuation} --wait'); print('return: exit', code, [(m['state'], m['bytes_sent']) for m in result['moves']] if result else error)
time.sleep(5); wrong = wrong_blocks(read_all('birch', 'follow/db'), data); print('wrong blocks:', wrong, '; alerts:', alerts())
verdict(wrong, 'the return completed, and the disk reads differently than it did at the source', 'the disk is intact')
