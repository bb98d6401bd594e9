"""A disk has moved from birch to ash, whose drive then cannot read one of its sectors. Only the stale copy on birch still has that flushed block.

The guest gets EIO, and no alert fires. The operator moves the disk off the bad drive with `move start db`. That takes the stale copy as its seed, meets the
same error for the whole of --give-up, and fails. Still no alert fires. `disk recover` now refuses the copy on birch, and it expires, because the owner counts as sound.

It would be right for read errors to raise `copy_error`, as a verification's do, and for the copy on birch to stay. --keep-abandoned and --give-up are shortened from ten minutes.
With `control`, no sector fails."""
from rigs.sector_rig import *

cluster('birch cedar', '--keep-abandoned', '5s'); faulty = faulty_ash()
tw('disk create db --size 16M --host birch'); put('db', b'A' * 16 * MIB); tw('move start db --to ash --wait'); time.sleep(2)
if not CONTROL: spoil(faulty, 'db', 8 * MIB)
read = lambda: within(30, lambda: bytes(guest('db').pread(4096, 8 * MIB)))
note('the guest reads', str(read())[:70]); time.sleep(5); say('alerts')
say('move start db --give-up 10s --wait', 90); say('alerts'); say('disk recover db --as db-2 --from birch')
time.sleep(15); say('disk show db')
def has_block(path):
    with open(path, 'rb') as file: file.seek(8 * MIB); return file.read(4096) == b'A' * 4096
is_left = read() == b'A' * 4096 or any(has_block(path) for host in ('birch', 'cedar') for path in images(host))
verdict(not is_left, f'the owner cannot read a flushed block, and the only copy that had it was deleted with no order. Alerts: {alerts()}', 'the block still exists')
