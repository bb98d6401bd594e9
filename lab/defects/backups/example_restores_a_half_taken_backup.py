"""`qcow2-backup take` is stopped by SIGTERM during a full backup, as a timeout or a shutdown would stop it. The half-written backup stays in the
directory, and looks like any other. `qcow2-backup restore` of it exits 0 with zeroes in place of the disk's data.

    control   the backup is left to finish"""
from rigs.operator_rig import *
begin('ash'); os.mkdir(f'{ROOT}/bin'); os.symlink(BIN, f'{ROOT}/bin/tidewater'); ENV['PATH'] = f'{ROOT}/bin:{ENV["PATH"]}'
data = os.urandom(16 << 20); tw('disk create db --size 256M --host ash')
for at in range(0, 256 << 20, len(data)): put('db', data, at)
take = sp.Popen(['examples/qcow2-backup', 'take', f'{ROOT}/backups', 'db'], env=ENV, start_new_session=True, stdout=sp.DEVNULL)
files = lambda: glob.glob(f'{ROOT}/backups/2*/db.qcow2')
if not CONTROL: assert until(lambda: files() and os.path.getsize(files()[0]) > 8 << 20, 20, 0.001); os.killpg(take.pid, signal.SIGTERM)
assert (take.wait() == 0) == CONTROL, 'the backup was too quick'; time.sleep(1)
if not files(): verdict(False, '', 'no backup is left')
status = sp.run(['examples/qcow2-backup', 'restore', f'{ROOT}/backups', files()[0].split('/')[-2], 'db', f'{ROOT}/db.raw'], env=ENV).returncode
is_right = status == 0 and open(f'{ROOT}/db.raw', 'rb').read() == data * 16
state = f"the restore exits {status}, and its image is {'right' if is_right else 'wrong'}. The disk's backups are {[it['state'] for it in tw('backup list db')]}"
verdict(status == 0 and not is_right, state, state)
