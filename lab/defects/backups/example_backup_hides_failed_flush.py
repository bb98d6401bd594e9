"""examples/qcow2-backup keeps its files on an ext4 on a thin volume, whose pool runs out during an incremental backup. The write-back of the
new file fails. Only qemu-io hears of that, as it closes the file, and it exits 0 all the same. The script must fail, but it prints the
backup's name and makes it `latest`. The backup, and every later one of the chain, restores to wrong data with exit 0.

    control   the pool has room"""
import os, sys
if not os.environ.get('PRIVATE'): os.execvpe('unshare', ['unshare', '-m', '--propagation', 'private', sys.executable, *sys.argv], dict(os.environ, PRIVATE='1'))
from rigs.clients_rig import *
def sh(line): return sp.run(line, shell=True, env=ENV, cwd=ROOT, check=True)
def example(line): return sp.run(f'examples/qcow2-backup {line}', shell=True, env=ENV).returncode
begin('ash'); os.mkdir(f'{ROOT}/bin'); os.symlink(BIN, f'{ROOT}/bin/tidewater'); ENV['PATH'] = f'{ROOT}/bin:' + ENV['PATH']
mounts += [f'{ROOT}/backups', f'{ROOT}/pool']
sh('''set -e; mkdir pool backups; mount -t tmpfs -o size=200M none pool; truncate -s 100M pool/volume
    mkfs.ext4 -q -b 4096 -E nodiscard pool/volume; fallocate -l 12M pool/volume; mount -o loop pool/volume backups''')
tw('disk create db --size 16M --host ash'); guest = connect('ash', 'db'); guest.pwrite(os.urandom(12 << 20), 0); guest.flush()
assert example(f'take {ROOT}/backups/db db') == 0
guest.pwrite(os.urandom(2 << 20), 0); guest.flush(); sh('sync -f backups')
if not IS_CONTROL: sh('fallocate -l $(($(df -B1 --output=avail pool | tail -1) - 1048576)) pool/others')
taken = example(f'take {ROOT}/backups/db db')
sh('rm -f pool/others; umount backups; mount -o loop pool/volume backups')
restored = example(f'restore {ROOT}/backups/db latest db {ROOT}/restored')
wrong = restored or sum(a != b for a, b in zip(open(f'{ROOT}/restored', 'rb').read()[::512], guest.pread(16 << 20, 0)[::512]))
state = f'`take` exits {taken}, `restore` exits {restored}, and about {wrong} sectors are wrong'
verdict(taken == 0 and wrong, state, state)
