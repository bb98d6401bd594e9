"""birch has a standby of 50 MiB, and a stale copy of 90 MiB whose disk has a sound owner. The standby's owner dies.

`disk recover` exits 1 with "its host has too little free space", again and again, although `host list` shows room for it. The stale copy should give way (P166).
With the argument `backup`, an open backup is given up for lack of that space instead. The control discards the stale copy by hand first."""
import os
import sys

from rigs.probe_rig import *

ash, birch, cedar = fleet(size='200M'); make('old', birch, 90); tw('move start old --to cedar --wait'); make('a', ash, 50); protect('a', birch, '')
if 'control' in sys.argv: tw('disk discard-copy old --host birch')
time.sleep(3); room = get('hosts/birch')['space']['room_bytes'] // MIB; assert room > 60
if 'backup' in sys.argv:
    tw('backup begin a --name monday'); h = follow('a')
    for n in range(50): write_all(h, os.urandom(MIB), n * MIB); time.sleep(0.2)
    answer = ask('backup end a --name monday')
else:
    ash.kill()
    for _ in range(4):
        if (answer := ask('disk recover a --as b')).code == 0: break
        time.sleep(3)
leave(1, f'DEFECT: birch has room for {room} MiB, but {answer}, and the stale copy is still there: {copies("old")}') if answer.code else leave(0, 'ok: the command has succeeded')
