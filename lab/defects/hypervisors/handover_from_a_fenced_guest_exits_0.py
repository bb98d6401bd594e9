"""A guest on ash begins to migrate to birch. Meanwhile the disk is taken from ash with `disk detach --force`, which ends the successor too, and another guest boots on birch.

The migration's `disk handover --from RUN --to birch` then exits 0, although RUN is not the holder's and the migrated guest gets only errors. P131 says that it is refused.
In the control the other guest boots on cedar, and the handover is refused."""
import sys

from rigs.probe_rig import *

ash, birch, cedar = fleet(); make('a', ash); old = vguest.Guest().connect(tw('disk attach a --host ash')['socket']); assert old.write(1) == 0; run = show('a')['holder']['run']
successor = tw(f'disk attach a --host birch --successor --from {run}'); tw('disk detach a --host ash --force')
new = vguest.Guest().connect(tw(f'disk attach a --host {"cedar" if "control" in sys.argv else "birch"}')['socket']); assert new.write(2) == 0
answer = ask(f'disk handover a --from {run} --to birch'); can_write = works(lambda: put(open_uri(successor['nbd_uri'], 2), bytes(512), 0, 2))
leave(0, f'ok: {answer}') if answer.code == 1 else leave(1, f'DEFECT: the handover from {run} exited {answer.code}. The holder is {show("a")["holder"]}. The successor can write: {can_write}')
