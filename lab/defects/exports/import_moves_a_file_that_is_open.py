"""`disk import --move` must refuse a file that is open (P139). It takes one that is open for reading, as by a backup program or a read-only loop
device. That descriptor is then the disk's live image: it shows what the guest writes later, and through /proc it can write to the disk (P138).

    control   the file is closed first"""
import os

from rigs import cluster

cluster.agent('ash', cluster.IMPORTS); cluster.start()
path = f'{cluster.ROOT}/db.raw'; cluster.sh(f'head -c 4M /dev/urandom >{path}')
reader = os.open(path, os.O_RDONLY)
if cluster.IS_CONTROL: os.close(reader); reader = os.open('/dev/zero', os.O_RDONLY)
done = cluster.run(f'disk import db --host ash --path {path} --format raw --move')
if done.returncode: assert not cluster.IS_CONTROL and done.returncode == 1, done.said; cluster.verdict(False, '', done.said)
guest = cluster.connect('db'); guest.pwrite(b'G' * 4096, 0); guest.flush()
sees = os.pread(reader, 4096, 0) == b'G' * 4096
writer = os.open(f'/proc/self/fd/{reader}', os.O_WRONLY | os.O_SYNC); os.pwrite(writer, b'X' * 4096, 0)
reaches = guest.pread(4096, 0) != b'G' * 4096
story = f'the import exits 0. The old descriptor shows the guest\'s later write: {sees}. A write through it reaches the disk: {reaches}'
cluster.verdict(sees or reaches, story, story)
