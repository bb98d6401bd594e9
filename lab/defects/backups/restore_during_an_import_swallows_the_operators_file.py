"""The registry is lost while `disk import --move` runs, and last night's backup is restored. The agent has taken the file meanwhile, and its claim finds no record.
There is then no disk and no alert, and the file is not given back, not even when the agent restarts. The only copy of the data is in a directory of the agent's that no command lists.
A file on another file system is left as NAME.ID, beside a whole copy that takes its space for good. That takes only a loss of the registry at any time during the copying.

Right: the disk comes to exist, or the file is given back. The story holds the drive for a moment, so that the loss comes during the import. With `control`, the controller is only restarted."""
from rigs.oncall_rig import *

cluster('ash birch')
tw(f'registry backup {ROOT}/registry.json')
path = f'{ROOT}/ash/images/db.raw'
with open(path, 'wb') as file: file.write(b'A' * 16 * MIB)
importing = threading.Thread(target=say, args=(f'disk import db --host ash --path {path} --move',))
sh(f'fsfreeze -f {ROOT}/ash')
try: importing.start(); time.sleep(2); kill(controllers[0])
finally: sh(f'fsfreeze -u {ROOT}/ash')
until(lambda: not os.path.exists(path), 5)
if CONTROL: ctl()
else: restore_registry(f'{ROOT}/registry.json')
importing.join()
def is_found(): return os.path.exists(path) or disk('db')['serving']
if not until(is_found, 20, .2): down('ash', 'stop'); up('ash')
found = until(is_found, 20, .2)
say('disk list'); say('alerts')
verdict(not found, f'db.raw is gone, and there is no disk db. The agent has {len(images("ash"))} image that nothing lists', 'the disk exists, or the file is back')
