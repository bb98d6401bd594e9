"""birch has room for 133 MiB under --fill-max 80. A move of 100 MiB to it has begun. `disk import` then copies a file of 90 MiB there, and exits 0.

The drive ends 99% full, and the move can never end. P165 says that a move does not lose its room to another copy, and P164 that no copy is placed past --fill-max.
With the argument `recover`, `disk recover` takes the room instead. The control asks for the same space with `disk create --from`, which is rightly refused."""
import os
import sys
from pathlib import Path

from rigs.probe_rig import *

ash, birch = fleet('ash birch', '--fill-max 80', size='200M'); cedar = Machine('cedar', size='200M'); start_all(); make('a', ash, 70 if 'recover' in sys.argv else 100)
if 'recover' in sys.argv: make('t', cedar, 58); protect('t', birch); line = 'disk recover t --as b'
else: Path(f'{ROOT}/file').write_bytes(make('t', cedar, 90)); line = f'disk import b --path {ROOT}/file --host birch'
time.sleep(2); id = tw('move start a --to birch --limit 1MB')['id']; time.sleep(2); say('room', get('hosts/birch')['space'])
other = ask('disk create b --from t --host birch' if 'control' in sys.argv else line); tw(f'move limit {id} none'); move = ask(f'move show {id} --wait', 20)
drive = os.statvfs(birch.dir); fill = round(100 - 100 * drive.f_bavail / drive.f_blocks)
leave(0, f'ok: the other command exited {other.code}, and the move has completed') if move.code == 0 else leave(1, f'DEFECT: the other command exited {other.code}, the drive is {fill}% full, and the move is stuck')
