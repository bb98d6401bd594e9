"""The owner ash is killed while it waits for the sync of its `attachments` file, and that sync then fails. The restarted agent reads the new
fence from the page cache, does not write it again, and `disk attach --force` exits 0. After an orderly reboot the file has no fence. If the
registry is then restored from an older backup, the fenced host is the writer again. Its old guest stays out, because the write session has
ended, but a new one needs no --force. With `control`, the sync does not fail. With `registry`, nothing is restored. Needs gcc and /dev/fuse."""
from rigs import drive
from rigs.loopback import *
from rigs import units
sys.excepthook = drive.setup_failed
ash = drive.Drive('ash')
units.of_agent('ash', lambda: start_agent('ash'))
begin('ash', 'birch', 'cedar')
tw('disk create db --size 16M --host ash')
old_export = attach('birch'); assert writes(connect('birch', old_export), OLD)
time.sleep(3); backup = back_up(); drive.sh(f'sync -f {ash.dir}')

ash['hung'] = 1; flushes = ash['flushes']
first_try = spawn([BIN, *'disk attach db --host cedar --force --json'.split()], 'attach')
assert until(lambda: ash['flushes'] == flushes + 1, 5)
agents['ash']['p'].kill(); time.sleep(0.5)
ash['failing_flushes'] = int('control' not in sys.argv); ash['hung'] = 0; agents['ash']['p'].wait()
assert until(lambda: ash['failing_flushes'] == 0, 5)
start_agent('ash')
new_export = json.load(open(f'{ROOT}/attach.out'))['nbd_export'] if first_try.wait() == 0 else attach('cedar')
assert until(lambda: writes(connect('cedar', new_export), NEW), 15) and not writes(connect('birch', old_export), OTHER)
print('the fence is confirmed, and the new guest has flushed a write'); time.sleep(3)

agents['ash']['p'].terminate(); agents['ash']['p'].wait(); ash.unmount(); ash.mount()
if 'registry' in sys.argv: stop_controller()
else: restore(backup)
start_controller(); start_agent('ash')
assert until(lambda: reads(connect('ash', 'db')) == NEW, 30, 0.5); hosts_up('birch', 'cedar'); time.sleep(2)
shown, is_unfenced = show(), writes(connect('birch', old_export), OTHER)
state = f'the writer is {shown["writer"]}, and the fenced hosts are {shown["fenced"]}; the old guest can write: {is_unfenced}'
verdict(is_unfenced or shown['writer'] == 'birch', f'a confirmed fence of birch is gone: {state}', state)
