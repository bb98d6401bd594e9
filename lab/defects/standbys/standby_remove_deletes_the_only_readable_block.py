"""The owner of db has a bad sector, and `copy_error` says that the standby may have the only copy of that block. `standby remove` exits 0 and erases the standby.
A flushed block is then in no copy.
Right: the command is refused, or the standby is kept, as it is when the two differ. With `control` there is no bad sector."""
from rigs.bad_sector_rig import *

say('standby remove db'); until(lambda: not glob.glob(f'{ROOT}/birch/copies/*/image.raw'), 10)
def has_block(path):
    return sp.run(['dd', f'if={path}', 'bs=4096', f'skip={AT // 4096}', 'count=1'], capture_output=True).stdout == data[AT:AT + 4096]
try: is_served = conn('ash', 'db').pread(4096, AT) == data[AT:AT + 4096]
except nbd.Error as error: is_served = False; print('the guest reads:', error)
verdict(not is_served and not any(map(has_block, glob.glob(f'{ROOT}/*/copies/*/image.raw'))), 'the only readable copy of a flushed block was erased', 'the block is still there')
