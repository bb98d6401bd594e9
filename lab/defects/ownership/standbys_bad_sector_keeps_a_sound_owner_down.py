"""The power fails on both hosts of a disk. The owner's files are sound, but the async standby's drive cannot read a block of its log, and has erased the next.
The disk must come back without an operator. With `sync` the standby is a sync one, and with `control` its drive is sound."""
import sys

from rigs.checksum_rig import *

ash, birch = Host('ash', '--reserve 8M'), Host('birch', '--reserve 8M', True, '300M'); controller = start()
tw('disk create db --size 8M --host ash'); put('db', random.randbytes(8 * MIB))
tw('standby add db --to birch' + ' --sync' * ('sync' in sys.argv)); await_('the standby', lambda: show('db')['standby']['state'] == 'current')
copy = Path(path('db', 'birch'))
def places(): return [(str(it), at // 4096 * 4096) for it in copy.parent.glob('standby.[01]') if (at := it.read_bytes().find(data[-65536:][:4096])) >= 0]
for _ in range(300):
    birch.p.send_signal(signal.SIGCONT); data = random.randbytes(MIB // 4); put('db', data); assert until(places, 20, 0.005)
    birch.p.send_signal(signal.SIGSTOP)
    if is_only_in_log := data[-4096:] not in copy.read_bytes(): break
assert is_only_in_log, 'the log has been folded'
file, at = places()[0]
if not IS_CONTROL: sh(f'dd if=/dev/zero of={file} bs=4096 seek={at // 4096 + 1} count=1 conv=notrunc')
sh(f'sync {file}'); sector = birch.drive.place(file, at)
controller.kill(); birch.power_off(); ash.power_off()
if not IS_CONTROL: birch.drive['unreadable'] = sector
controller.boot(); ash.boot(); birch.boot(); began = time.time()
found = read_disk(ash, 'follow/db', 50)
assert found is None or found[:len(data)] == data
verdict(found is None, f'the sound owner waits for an operator, and the alerts are {alerts()}', f'the disk was served after {time.time() - began:.0f} s')
