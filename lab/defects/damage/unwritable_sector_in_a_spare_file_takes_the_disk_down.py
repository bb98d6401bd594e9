"""A sector that can't be written, in a file beside the image, keeps the disk from working for good. The image is whole.

The file is written in place, and is used again after each failure, so every try meets the same sector. The argument names the file, which is
`state`, `intents` or `log`. The story passes if a guest that keeps reconnecting can in the end make 20 flushed writes in a row.
Works with the release binary."""
from rigs import drive; import glob, os; from rigs import rig; import sys, time
from rigs.drive import connect, write
name, = sys.argv[1:]
ash = drive.Drive('ash')
rig.start()
directory = os.path.dirname(rig.tw('disk create db --size 16M --host ash')['copies'][0]['path'])
rig.tw('backup begin db --name monday'); rig.tw('backup end db --name monday')  # From here on the disk is tracked.
def works(): return (h := connect('birch', 'follow/db', 3)) and all(write(h, 1, block, 3, drive.nbd.CMD_FLAG_FUA) for block in range(20))
assert works()
drive.sh(f'sync -f {ash.dir}')
at = ash.place(glob.glob(f'{directory}/{name}*')[0], 0)
ash['bad_start'], ash['bad_end'] = at, at + 512
assert rig.until(lambda: (works(), ash['hits'])[1], 20, 2.5), 'nothing was written to that sector'
time.sleep(3)
has_recovered = rig.until(works, 20, 1)
print(f'{name}: alerts: {[a["message"][:160] for a in rig.tw("alerts")]}')
drive.verdict(not has_recovered, f'one unwritable sector in {name} keeps the disk from working', 'the disk works')
