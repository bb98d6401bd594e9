"""An idle agent is killed. An operator renames its imported file, edits it, and puts it back after the agent has been started again. The agent's attempts to open
the copy have rewritten the state file, so the edit seems older than the crash. The standby is shown as current without it, and a promotion changes the disk.
With `control` the file is put back before the agent starts."""
import os, sys
from rigs import in_place
import os, sys
from rigs.relayed import *
begin('ash', 'birch'); path = f'{ROOT}/ash/db.raw'
with open(path, 'wb') as f: f.write(b'\x11' * (16 << 20))
tw(f'disk import db --path {path} --host ash'); in_place.upgrade(tw); tw('standby add db --to birch'); current('db'); time.sleep(6)
kill('ash'); time.sleep(0.1); os.rename(path, path + '.repair')
with open(path + '.repair', 'r+b') as f: f.seek(5 << 20); f.write(b'\x66' * 4096); f.flush(); os.fsync(f.fileno())
time.sleep(0.1)
if 'control' in sys.argv: os.rename(path + '.repair', path); agent('ash')
else: agent('ash'); assert until(lambda: 'db.raw' in json.dumps(tw('alerts')), 30); os.rename(path + '.repair', path)
assert until(lambda: tw('disk show db')['serving'], 60); hosts_up('ash', 'birch'); time.sleep(3); current('db')
def edited_byte(): return conn('birch', 'follow/db').pread(512, 5 << 20)[0]
served = edited_byte(); tw('standby promote db'); found = edited_byte()
state = f'the byte read as {served} before the promotion, and reads as {found} after it; alerts: {alerts()}'
verdict(found != served, state, state)
