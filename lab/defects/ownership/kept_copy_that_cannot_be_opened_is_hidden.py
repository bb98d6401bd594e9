"""An owner comes back from a power cut with a damaged `state` file. Its image is whole, and has flushed writes that its async standby lacks.
The operator runs the command that `disk_waiting` gives, which says that "any copy that may hold writes which the disk then lacks is kept".

The copy then vanishes from sight. No alert fires, `disk show` does not list it, and `disk recover --from` says that its host holds no copy.

It would be right for `copy_kept` to fire, and for `disk show` to give the image's path, so that it can be imported.
With `control`, the file is mended and the agent restarted before the check."""
from pathlib import Path

from rigs.oncall_rig import *

cluster('ash birch')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB); tw('standby add db --to birch'); current('db')
image = disk('db')['copies'][0]['path']; state_file = os.path.dirname(image) + '/state'
down('birch', 'stop'); put('db', b'B' * 2 * MIB); time.sleep(2); sh(f'sync -f {image}'); down('ash')
sound = Path(state_file).read_bytes()
with open(state_file, 'r+b') as file: file.write(b'x' * len(sound))
up('ash'); up('birch')
assert until(lambda: 'force-start' in (disk('db')['waiting'] or {}).get('command', ''), 40, .2)
say('alerts')
if say(disk('db')['waiting']['command'].removeprefix('tidewater ')).returncode: verdict(False, '', 'the forced start was refused')
assert serving('db') and letters(contents('db')) == 'AAAA'
if CONTROL:
    down('ash', 'stop')
    with open(state_file, 'r+b') as file: file.write(sound)
    up('ash')
time.sleep(10)
assert letters(Path(image).read_bytes()) == 'BBAA'
say('alerts'); shown = say('disk show db').stdout; say('disk recover db --as db-2 --from ash')
kinds = [kind for kind, _, _ in alerts()]
verdict('copy_kept' not in kinds or image not in shown,
        f'db serves AAAA, and only the image on ash has the flushed BBAA. The alerts are {kinds}, and `disk show` {"lists" if image in shown else "does not list"} that image',
        'the copy raises copy_kept, and is listed')
