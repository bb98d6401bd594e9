"""The copy of a backup directory to another machine is cut short, so the full backup's file has only its first half. `qcow2-backup restore`
exits 0 with an image in which the rest is zeroes. A later `take` builds on that chain, and exits 0 too.
Right: the restore exits 1 and names the file, or its image equals the disk."""
import sys

from rigs.hosts_rig import *


def put(disk, host, data, at=0): link = connect(follow(disk, host)); link.pwrite(data, at); link.flush(); link.shutdown()
def backup_script():
    "The command that runs the example, with the binary under test on its path."
    os.mkdir(f'{ROOT}/bin'); os.symlink(BIN, f'{ROOT}/bin/tidewater'); ENV['PATH'] = f'{ROOT}/bin:{ENV["PATH"]}'
    return f'{sys.executable} {os.path.abspath("examples/qcow2-backup")}'

script = backup_script(); agent('a'); start(); create('db', 'a', 16)
put('db', 'a', os.urandom(16 * MIB)); full = sh(f'{script} take backups db').stdout.strip()
put('db', 'a', os.urandom(MIB)); sh(f'{script} take backups db')
if not IS_CONTROL: os.truncate(f'{ROOT}/backups/{full}/db.qcow2', 8 * MIB)
say('a later take exits', sh(f'{script} take backups db', False).returncode)
done = sh(f'{script} restore backups latest db db.raw', False)
if done.returncode: verdict(IS_CONTROL, f'a sound chain is refused: {done.said}', f'refused: {done.said}')
with open(f'{ROOT}/db.raw', 'rb') as file: found, wanted = file.read(), connect(follow('db', 'a')).pread(16 * MIB, 0)
wrong = sum(found[at:at + 4096] != wanted[at:at + 4096] for at in range(0, len(wanted), 4096))
verdict(wrong, f'the restore exits 0, and {wrong} of its 4096 blocks are wrong', 'the image equals the disk')
