"""A disk without a replica that has once been backed up is tracked, but nobody starts the tracker's task.

So nothing ever syncs its image but the guest's own flush, and the intent log can be shortened only after such a sync. Under a guest that does not
flush, the log and its unfinished successor grow for as long as the guest writes, on the host's file system and outside any reserve. lab/formats/files.md
says that the log is replaced once its tail exceeds 8 MiB, and ARCHITECTURE.md that the image is synced every few seconds.

With the argument `control` the agent is restarted after the backup, which does start the task. Works with the release binary."""
import os, sys
import glob, time, traceback
from rigs import rig
sys.excepthook = lambda *error: (traceback.print_exception(*error), print('SETUP FAILED', flush=True), rig.clean(), os._exit(2))
WRITES, LIMIT = 5_000_000, 32 << 20
rig.start(names=('ash',))
rig.tw('disk create db --size 2T --host ash')
rig.tw('backup begin db --name monday'); rig.tw('backup end db --name monday')
if sys.argv[1:] == ['control']: rig.agents['ash']['p'].kill(); rig.agents['ash']['p'].wait(); rig.agent('ash'); time.sleep(3)
def size(path):
    try: return os.path.getsize(path)
    except OSError: return 0
logs = lambda: sum(map(size, glob.glob(f'{rig.ROOT}/ash/copies/*/intents.*')))
guest = rig.fio('ash', 'db', f'--rw=randwrite --bs=4k --iodepth=32 --offset=2047G --size=16M --io_size={WRITES * 4}k --norandommap --runtime=100', wait=False)
most = 0
while guest.poll() is None and most < 2 * LIMIT: most = max(most, logs()); time.sleep(0.2)
print(f'the intent logs reached {most >> 20} MiB, for a guest that rewrites 16 MiB')
assert most > LIMIT or guest.wait() == 0 and rig.result()['iops'] > WRITES / 150, 'the guest was too slow to tell'
print('DEFECT: the intent log grows without bound' if most > LIMIT else 'ok: the intent log stayed short'); sys.exit(int(most > LIMIT))
