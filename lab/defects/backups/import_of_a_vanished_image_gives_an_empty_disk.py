"""A clean-up job deletes the half-filled image of a disk that is being imported with `--move` from another file system. The agent finishes the
copy into the deleted file, and then makes the disk from a new, empty one. The command exits 0, the original is removed, the disk reads as
zeroes, and no alert fires.
Right: the import fails and gives the file back, or the disk has the file's contents."""
import glob

from rigs.hosts_rig import *

mount('images', '-t tmpfs none'); sh('head -c 400M /dev/urandom > images/db.raw'); wanted = sh('md5sum < images/db.raw').said
owner = agent('a'); start(); removed = []
def clean_up():
    "The agent is paused for the look, only so that the file is sure to be unfinished."
    while not removed:
        for path in glob.glob(f'{ROOT}/a/data/copies/*/image*'):
            owner.send_signal(signal.SIGSTOP)
            if os.path.exists(path) and MIB < os.stat(path).st_blocks * 512 < 300 * MIB: IS_CONTROL or os.remove(path); removed.append(path)
            owner.send_signal(signal.SIGCONT)
        time.sleep(0.002)
threading.Thread(target=clean_up, daemon=True).start()
done = run(f'disk import db --host a --path {ROOT}/images/db.raw --move')
if not removed: cannot('the import was too quick')
if done.returncode: verdict(IS_CONTROL or sh('md5sum < images/db.raw', False).said != wanted, f'the import failed, and the file is not back: {done.said}', f'refused: {done.said}')
time.sleep(12)
data = sh(f'nbdcopy {follow("db", "a")} - | md5sum').said
verdict(data != wanted, f'the import exits 0, the disk is {"all zeroes" if data == sh("head -c 400M /dev/zero | md5sum").said else "wrong"}, '
        f'the directory of the original holds {os.listdir(f"{ROOT}/images")}, and the alerts are {alerts()}', 'the disk has the contents of its file')
