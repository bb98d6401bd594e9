"""`examples/qcow2-backup` lays each backup over `../PREVIOUS/DISK.qcow2`. QEMU joins those paths without shortening them, so each backup adds 26
bytes to the path of the first. After about 155 backups, which is under a week of hourly ones, that is longer than Linux allows. Every `take`
still exits 0, but `restore` fails for it and for all later ones. With `control`, only 100 are taken."""
from rigs.operator_rig import *
begin('ash'); tw('disk create db --size 4M --host ash')
os.mkdir(f'{ROOT}/bin'); os.symlink(BIN, f'{ROOT}/bin/tidewater')
def script(*words): return sp.run([sys.executable, 'examples/qcow2-backup', *words], env=dict(ENV, PATH=f'{ROOT}/bin:' + ENV['PATH']), capture_output=True, text=True)
for hour in range(100 if CONTROL else 168):
    put('db', bytes([hour + 1]) * 4096, hour * 4096); taken = script('take', f'{ROOT}/backups', 'db'); assert taken.returncode == 0, taken.stderr
restored = script('restore', f'{ROOT}/backups', 'latest', 'db', f'{ROOT}/db.raw'); print('restore: exit', restored.returncode, restored.stderr[:80], '...', restored.stderr[-120:])
verdict(restored.returncode or open(f'{ROOT}/db.raw', 'rb').read() != contents('db'), 'a backup that was taken with exit 0 cannot be restored', 'the last backup is restored')
