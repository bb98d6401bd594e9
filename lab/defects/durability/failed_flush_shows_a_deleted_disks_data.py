"""One tenant's disk is deleted. The guest of another tenant's new disk on that host writes into new space. The drive, which has ext4, fails one flush and drops its cache.
The agent notices, and opens the copy anew. The guest connects again, and reads the deleted disk's bytes. No alert fires.
Each sector must read as what was written there or as zeroes (P5, P92), or the disk must not be served.

    control   no flush fails
    standby   the disk has a sync standby, which had the right bytes and is overwritten with the deleted disk's
    xfs       the drive has XFS"""
from rigs.core_rig import *

ash, birch = Host('ash', drive=True, size='340M', kind='xfs' if 'xfs' in sys.argv else 'ext4', replays=True), Host('birch')
start()
SECRET, has_standby = b'SECRET of tenant A. '.ljust(512, b'.'), 'standby' in sys.argv
tw('disk create a --size 200M --host ash'); h = ash.connect('a')
for at in range(200): h.pwrite(SECRET * 2048, at * MIB)
h.flush(); h.shutdown(); path = image('a', 'ash'); tw('disk delete a --force'); await_('the deletion', lambda: not os.path.exists(path)); time.sleep(6)
tw('disk create b --size 160M --host ash'); tw('disk create neighbour --size 1M --host ash')
if has_standby: tw('standby add b --to birch --sync')
def secrets(data): return sum(data[at:at + 512] == SECRET for at in range(0, len(data), 512))
found = 0
for attempt in range(10):
    if has_standby: await_('the standby', lambda: in_sync('b'))
    assert read_disk(ash, 'follow/neighbour'); h, neighbour = ash.connect('follow/b', 30), ash.connect('follow/neighbour', 30)
    assert drive.write(neighbour, 1, 0) and drive.flush(neighbour); time.sleep(1.5); ash.drive['keep_percent'] = 0
    writes = [h.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b'b' * MIB)), (attempt * 16 + mib) * MIB) for mib in range(16)]
    for write in writes[:8 if has_standby else 16]: assert drive.finish(h, write, 10)
    ash.drive['failing_flushes'] = int(not IS_CONTROL)
    is_flushed = drive.write(neighbour, 2, 0, 3) and drive.flush(neighbour, 3); drive.flush(h, 3); time.sleep(1); ash.units.settle()
    if sp.run(['touch', f'{ash.dir}/copies/probe'], capture_output=True).returncode:
        say('the file system has shut itself down, so the host reboots'); ash.power_off(100); ash.boot()
    data = read_disk(ash, 'follow/b')
    if not data: assert alerts(); say('the disk is not served:', alerts()); break
    found = secrets(data); say(f'a flush {"succeeded" if is_flushed else "failed"}, and {found} sectors are from the deleted disk')
    if found: break
mirrored = found and has_standby and until(lambda: in_sync('b'), 30) and secrets(read_all(birch.connect('b')))
verdict(found, f'a guest reads {found} sectors of another, deleted disk' + f', and its sync standby now has {mirrored} of them' * has_standby + f'. Alerts: {alerts()}', 'no sector shows the deleted disk')
