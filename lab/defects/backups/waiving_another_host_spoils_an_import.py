"""birch, which has no part in this, is down. The controller restarts while `disk import --move` copies a file on ash, so the new disk waits for birch. The operator gives the alert's `host waive birch`.
The roll call then writes the new disk off, and gives its record an epoch. The agent takes that epoch for the import's success, and deletes the operator's file.
The disk never serves. Its data is left only in a kept copy, which is said to be possibly incomplete.

Right: the disk comes to exist, or the file is given back. The story holds the drive for a moment, in place of a long copy. With `control`, birch is up."""
from rigs.oncall_rig import *

cluster('ash birch')
if not CONTROL: down('birch', 'stop')
path = f'{ROOT}/db.raw'
with open(path, 'wb') as file: file.write(b'A' * 4 * MIB)
importing = threading.Thread(target=say, args=(f'disk import db --host ash --path {path} --move',))
sh(f'fsfreeze -f {ROOT}/ash')
try: importing.start(); time.sleep(2); kill(controllers[0]); ctl()
finally: sh(f'fsfreeze -u {ROOT}/ash')
time.sleep(9); say('alerts')
if not CONTROL: say('host waive birch')
importing.join()
found = until(lambda: os.path.exists(path) or disk('db')['serving'], 15, .2); say('alerts')
verdict(not found, 'the import has failed, and its file was deleted and not given back', 'the disk serves, or the file is back')
