"""An image that is deleted or replaced under its running agent raises no alert, and its flushed writes are lost at the next restart (P1, P7, P87).

An operator deletes a raw image that has been imported. The agent goes on with the open file, so a move would still save the disk, but nothing says so.
With `replace`, a copy of the file is put in its place, as a tool does that makes files sparse. After an orderly restart the disk then serves old data.
With `control`, the file is left alone."""
import os, sys
from rigs import in_place
from rigs.operator_rig import *
begin('ash'); path = f'{ROOT}/db.raw'
with open(path, 'wb') as f: f.write(b'\1' * (4 << 20))
tw(f'disk import db --path {path} --host ash'); in_place.upgrade(tw)
if 'replace' in sys.argv: sp.run(['cp', '-a', path, f'{path}.new'], check=True); os.rename(f'{path}.new', path)
elif not CONTROL: os.unlink(path)
time.sleep(0.1); assert writes(connect('ash', 'follow/db'), 2)
is_told = until(lambda: 'copy_error' in alerts(), 15, 0.2)
agents['ash']['p'].terminate(); agents['ash']['p'].wait(); start_agent('ash')
assert until(lambda: show()['serving'] and connect('ash', 'follow/db') or {'copy_error', 'copy_quarantined'} & set(alerts()), 30); time.sleep(2)
value = reads(connect('ash', 'follow/db')); print(f'alert beforehand: {is_told}, read: {value}', alerts())
verdict(value == 1 or (value is None and not is_told), 'old data is served' if value else 'the disk was lost with no warning', 'nothing was lost in silence')
