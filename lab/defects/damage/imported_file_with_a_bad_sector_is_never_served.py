"""A disk with no standby is still in the file that version 9 imported, and one sector of that file cannot be read. Version 11 serves
all other sectors. After the upgrade this one must do so too, also after a restart and a move, and must give an error for the bad sector.

With `sync` or `async`, such a standby has that sector, which must not be given up then."""
from rigs.checksum_rig import *

# isort: split

from rigs import releases

AT, HAS_STANDBY, data = MIB, 'sync' in sys.argv or 'async' in sys.argv, random.randbytes(8 * MIB)
ash = Host('ash', f'--reserve 8M --allow-import {ROOT}/ash', True, '300M', binary=releases.version_9_binary(), env={'TIDEWATER_HOLD_AT': 'own-image'})
birch, file = Host('birch', '--reserve 8M', binary=ash.binary), f'{ash.dir}/db.raw'
old = spawn([ash.binary, 'controller', '--listen', '10.9.0.100:7400', '--store', f'{ROOT}/store'], 'ctl')
with open(file, 'wb') as image: image.write(data); image.flush(); os.fsync(image.fileno())
await_('the import', lambda: not sp.run([ash.binary, 'disk', 'import', 'db', '--path', file, '--host', 'ash'], env=ENV, capture_output=True, check=False).returncode)
ash.stop(); birch.stop(); old.terminate(); old.wait()

ash.binary, birch.binary = releases.version_11_binary(), releases.previous_binary()
def controller(binary): return spawn([binary, 'controller', '--listen', '10.9.0.100:7400', '--store', f'{ROOT}/store'], 'ctl')
old = controller(birch.binary); ash.boot(); birch.boot(); await_('the disk', lambda: show('db')['serving'])
if HAS_STANDBY: tw('standby add db --to birch' + ' --sync' * ('sync' in sys.argv)); await_('the standby', lambda: show('db')['standby']['state'] == 'current')
time.sleep(3); ash.drive['unreadable'] = ash.drive.place(file, AT)
def parts(): return [get('db', AT, 0), get('db', 512, AT), get('db', 3584, AT + 512), get('db', 7 * MIB - 4096, AT + 4096)]
wanted = [data[:AT], data[AT:AT + 512] if HAS_STANDBY else None, data[AT + 512:AT + 4096], data[AT + 4096:]]
assert path('db', 'ash') == file and get('db', AT, 0) == wanted[0] and get('db', 7 * MIB - 4096, AT + 4096) == wanted[3]

def expect_all(when):
    if not until(lambda: show('db')['serving'] and path('db', show('db')['owner']) != file, 90): verdict(True, f'{when} the disk is not served: {tw("alerts")}', '')
    if (found := parts()) != wanted: verdict(True, f'{when} these parts are right: {[a == b for a, b in zip(found, wanted)]}', '')

ash.stop(); ash.drive.unmount(); ash.is_mounted, ash.binary = False, BIN
await_('the finish', lambda: tw('upgrade finish --skip-down-hosts'))
# After a restart of the controller, no standby would count as in sync until its owner's copy can be opened.
if 'sync' not in sys.argv[1:]: old.terminate(); old.wait(); controller(BIN)
ash.boot()
if 'async' in sys.argv:
    await_('the alert', lambda: 'copy_error' in alerts())
    if until(lambda: path('db', 'ash') != file, 40): expect_all('beside an async standby')
    elif read_disk(birch, 'db') != data: verdict(True, 'the standby is not whole', '')
    verdict(False, '', 'the sector is kept')
expect_all('after the upgrade')
if not HAS_STANDBY:
    if not until(lambda: 'copy_error' in alerts(), 20): verdict(True, 'no alert tells of the lost sector', '')
    ash.kill(); ash.boot(); time.sleep(3); expect_all('after a restart')
    tw('move start db --to birch --wait'); expect_all('after a move')
verdict(False, '', 'every sector that can be read is served')
