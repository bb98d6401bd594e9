"""Several `disk import --move` run at once. Their agent is killed, and the registry is lost and restored from last night's backup.

A copy that has been made, and has yet to ask for its first epoch, then gets neither a record nor the order to give its file back. So the operator's only
file is gone, with no disk and no alert, and its data lies in a directory of the agent's that no command lists (P139, P152).
The story tries up to four times to kill the agent at that moment. With `control`, the registry stays."""
from rigs.oncall_rig import *

cluster('ash birch'); IMAGES = f'{ROOT}/ash/images'
for turn in range(4):
    tw(f'registry backup {ROOT}/registry.json'); names = [f'db{turn}-{number:02}' for number in range(12)]
    for name in names:
        with open(f'{IMAGES}/{name}.raw', 'wb') as file: file.write(b'A' * MIB)
    sh(f'sync -f {IMAGES}'); before = set(glob.glob(f'{ROOT}/ash/copies/*'))
    imports = [spawn([BIN, *f'disk import {name} --host ash --path {IMAGES}/{name}.raw --move'.split()], 'import') for name in names]
    assert until(lambda old=before: len({os.path.dirname(it) for it in glob.glob(f'{ROOT}/ash/copies/*/state*')} - old) >= 3, 20, 0)
    down('ash', 'kill')
    for it in imports: kill(it)
    if not CONTROL: restore_registry(f'{ROOT}/registry.json')
    up('ash'); hosts_up('ash')
    def unaccounted(names=names):
        known = {it['name'] for it in tw('disk list')} | {it[1] for it in alerts()} | {it.split('.')[0] for it in os.listdir(IMAGES)}
        return [name for name in names if name not in known]
    if not until(lambda: not unaccounted(), 25, .5):
        down('ash', 'stop'); up('ash'); hosts_up('ash'); until(lambda: not unaccounted(), 15, .5); break
say('disk list'); note(len(images('ash')), 'images, and the files', os.listdir(IMAGES))
verdict(unaccounted(), f'the files of {unaccounted()} are gone, with no disk and no alert', 'each file is back, or its disk is listed')
