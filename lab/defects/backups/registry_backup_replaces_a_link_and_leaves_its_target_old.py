"""An operator's `registry.json` is a symbolic link to a file on other storage. `registry backup registry.json` exits 0.

It has replaced the link with a local file, so the file on the other storage stays as old as it was. A named pipe is replaced likewise.
With `control`, the command is given the link's target."""
from pathlib import Path

from rigs.oncall_rig import *

cluster('ash'); os.mkdir(f'{ROOT}/elsewhere'); target = Path(f'{ROOT}/elsewhere/registry.json')
tw(f'registry backup {target}'); os.symlink(target, f'{ROOT}/registry.json')
tw('disk create newer --size 4M --host ash')
code = say(f'registry backup {target if CONTROL else ROOT + "/registry.json"}').returncode
verdict(code == 0 and 'newer' not in target.read_text(), 'the command exited 0, and the backup on the other storage is still the old one', 'the backup is new, or was refused')
