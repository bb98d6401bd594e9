"""An operator restores the last point from before some damage, which is about to reach the end of `--keep`. The host is slow, and the pruning comes meanwhile.

Nothing tells a pruning of a restore. It deletes the point's data, and the restore calls a sound archive damaged, and deletes the half that it had
restored. That point can never be had again, although it was listed and whole when its restore began (P260). With `control`, the pruning comes afterwards."""
from rigs.oncall_rig import *

ARCHIVE = f'file://{ROOT}/archive --key {ROOT}/key'
def fill(letter):
    for at in range(0, 256 * MIB, 32 * MIB): put('db', letter * 32 * MIB, at)
    return tw(f'archive push {ARCHIVE} db')['points'][0]['at']
cluster('ash birch'); tw('disk create db --size 256M --host ash'); tw(f'archive init {ARCHIVE}')
good = fill(b'A'); fill(b'B')
restore = spawn([BIN, 'archive', 'restore', *f'{ARCHIVE} db --at {good} --as old --host birch'.split()], 'restore')
assert until(lambda: any(os.stat(it).st_blocks for it in glob.glob(f'{ROOT}/birch/copies/*/*') if os.stat(it).st_size == 256 * MIB), 30, .002)
agents['birch']['p'].send_signal(signal.SIGSTOP); assert restore.poll() is None
if not CONTROL: say(f'archive prune {ARCHIVE} --keep 1s')
agents['birch']['p'].send_signal(signal.SIGCONT); code = restore.wait(90); note(log('restore'))
verdict(code or contents('old') != b'A' * 256 * MIB, f'the restore exits {code}, and its point is gone', 'the point is restored')
