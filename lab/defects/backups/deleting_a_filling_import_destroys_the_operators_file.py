"""`disk import --move` is copying a file, and the operator calls it off with `disk delete`, as docs/disks.md says, which gives the file back. The disk is `filling` when that request arrives.
The deletion first waits for a report from every host, which takes up to a second, or five if one is silent. The import ends meanwhile and removes the file. The deletion then goes ahead, and no copy of the data is left.

Right: a deletion that was asked of a filling disk gives the file back, or is refused. The story holds the drive in place of a long copy, and pauses another host for 3 s. With `control`, the copy lasts until the deletion has been decided."""
from rigs.oncall_rig import *

cluster('ash birch')
path = f'{ROOT}/db.raw'
with open(path, 'wb') as file: file.write(b'A' * 4 * MIB)
importing, deleting = (threading.Thread(target=say, args=(line,)) for line in (f'disk import db --host ash --path {path} --move', 'disk delete db'))
sh(f'fsfreeze -f {ROOT}/ash')
try:
    importing.start(); assert until(lambda: disk('db').get('filling'), 10)
    agents['birch']['p'].send_signal(signal.SIGSTOP); threading.Timer(3, agents['birch']['p'].send_signal, [signal.SIGCONT]).start()
    deleting.start(); time.sleep(1); say('disk list')
    if CONTROL: assert until(lambda: not tw('disk list'), 15)
finally: sh(f'fsfreeze -u {ROOT}/ash')
importing.join(); deleting.join(); time.sleep(3); say('disk list'); say('alerts')
left = glob.glob(path + '*') + images('ash')
verdict(not left, 'the import was called off while it was filling, but the file was not given back. No copy of its data is left', f'the data is in {len(left)} file')
