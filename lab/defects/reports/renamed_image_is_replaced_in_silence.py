"""An image that is renamed under its running agent, with a copy put in its place, raises no alert. After an orderly restart the disk serves old data (P1, P7).

With `control`, the file is left alone."""
import os, sys
from rigs import in_place
from rigs.operator_rig import *
begin('ash'); path = f'{ROOT}/db.raw'
with open(path, 'wb') as f: f.write(b'\1' * (4 << 20))
tw(f'disk import db --path {path} --host ash'); in_place.upgrade(tw)
if not CONTROL: os.rename(path, f'{path}.old'); sp.run(['cp', '--sparse=always', f'{path}.old', path], check=True)
time.sleep(0.1); assert writes(connect('ash', 'follow/db'), 2)
is_told = until(lambda: 'copy_error' in alerts(), 15, 0.2)
agents['ash']['p'].terminate(); agents['ash']['p'].wait(); start_agent('ash')
assert until(lambda: show()['serving'] and connect('ash', 'follow/db') or {'copy_error', 'copy_quarantined'} & set(alerts()), 30); time.sleep(2)
value = reads(connect('ash', 'follow/db')); print(f'alert beforehand: {is_told}, read: {value}', alerts())
verdict(value == 1 or (value is None and not is_told), 'old data is served' if value else 'the disk was lost with no warning', 'nothing was lost in silence')
