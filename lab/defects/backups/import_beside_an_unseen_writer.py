"""A program that takes no locks has a raw image open for writing. The image does not belong to the agent's user, and the agent has no right to take leases on
other users' files, as in the package. `disk import` exits 0, and the program's next write replaces what the disk's guest has flushed.
With `unleased` the agent's user owns the image, but its file system gives no answer to a lease, like NFS. A library that refuses leases stands for that, and needs gcc."""
from rigs import drive, rig; import os, subprocess as sp, sys
from rigs.drive import connect, read, sh, write
import nbd
folder = f'{rig.ROOT}/images'; image = f'{folder}/db.raw'
sh(f'mkdir {folder}; truncate -s 16M {image}')
if 'unleased' in sys.argv:
    source = '''#define _GNU_SOURCE
        #include <errno.h>
        #include <unistd.h>
        #include <sys/syscall.h>
        int fcntl(int file, int command, long value) { return command == 1024 /* F_SETLEASE */ ? (errno = EINVAL, -1) : syscall(SYS_fcntl, file, command, value); }'''
    library = f'/tmp/{os.path.basename(rig.ROOT)}.so'
    sp.run(['gcc', '-shared', '-fPIC', '-xc', '-', '-o', library], input=source, text=True, check=True); rig.atexit.register(os.remove, library)
    prefix = ['env', f'LD_PRELOAD={library}']
else:
    os.chown(image, 65534, 65534); prefix = ['setpriv', '--bounding-set=-lease', '--inh-caps=-lease']
spawn = rig.spawn; rig.spawn = lambda command, log: spawn(prefix + command, log)
rig.start('--allow-import', folder, names=['ash'])
other = os.open(image, os.O_WRONLY)
imported = sp.run([rig.BIN, *f'disk import db --path {image} --host ash'.split()], env=rig.ENV, capture_output=True, text=True)
if imported.returncode == 1 and 'open for writing' in imported.stderr: drive.verdict(False, '', f'the import was refused: {imported.stderr.strip()}')
imported.check_returncode()
h = connect('ash', 'db'); assert write(h, 2, 0, flags=nbd.CMD_FLAG_FUA)
os.pwrite(other, bytes([1]) * 4096, 0); os.fsync(other)
seen = read(h, 0)
drive.verdict(seen == 1, f'the import exited 0, and the guest reads {seen} where it has flushed 2; alerts {drive.alerts()}', f'read {seen}')
