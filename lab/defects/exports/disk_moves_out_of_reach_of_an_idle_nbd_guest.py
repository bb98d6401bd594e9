"""QEMU's NBD client on cedar uses an attached disk on ash. It is idle when its agent restarts, so it does not connect again yet, although
its run goes on. Cedar cannot reach birch. A move to birch should then not hand over. It does, and the guest's next write hangs.

    control   the guest makes one request after the restart"""
from pathlib import Path

from rigs.exports_rig import *

site = Site('ash', 'birch', 'cedar')
tw('disk create db --size 16M --host ash'); attached = tw('disk attach db --host cedar')
options = f'driver=nbd,server.type=unix,server.path={attached["nbd_socket"]},export={attached["nbd_export"]},reconnect-delay=60'
guest = sp.Popen(['stdbuf', '-oL', 'qemu-io', '--image-opts', options], stdin=sp.PIPE, stdout=open(f'{ROOT}/guest', 'w'), stderr=sp.STDOUT, text=True, bufsize=1)  # noqa: SIM115
started.append(guest)
def writes(): return Path(f'{ROOT}/guest').read_text().count('wrote 4096')
def can_write(): before = writes(); guest.stdin.write('write -f 0 4k\n'); return until(lambda: writes() > before, 30)
assert can_write()
site.restart('cedar', signal.SIGTERM); time.sleep(10); site.await_hosts()
assert (not IS_CONTROL or can_write()) and show('db')['holder']['process'] == str(guest.pid)
site.cut('cedar', 'birch')
has_moved = run('move start db --to birch --wait', 25).returncode == 0
has_written = can_write()
story = f'the move {"completed" if has_moved else "did not hand over"}, and the write {"succeeded" if has_written else "has no answer after 30 s"}. Alerts: {[it["kind"] for it in tw("alerts")]}'
verdict(not has_written, story, story)
