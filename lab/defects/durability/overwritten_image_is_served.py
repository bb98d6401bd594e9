"""An agent is stopped in good order, and yesterday's `image.raw` is copied over today's, as a restore of one file from a backup does.
The sync standby is current, and has every write. The agent starts and serves the old data with no alert. A move then carries it to a
third host and says `completed`.

killed:   the agent is killed instead, so it leaves no description of its image.
imported: the image is an imported file. The overwrite counts as an edit, so the standby is given the old data too.
alone:    the disk has no standby, so its writes are not tracked."""
import os, sys
from rigs import in_place
from rigs.relayed import *
begin('ash', 'birch', 'cedar'); options = []
def stop(): agents['ash']['p'].send_signal(9 if 'killed' in sys.argv else 15); agents['ash']['p'].wait(); time.sleep(0.1)
if 'imported' in sys.argv:
    os.mkdir(f'{ROOT}/images'); path, options = f'{ROOT}/images/db.raw', ['--allow-import', f'{ROOT}/images']
    open(path, 'wb').write(bytes(16 << 20)); stop(); agent('ash', *options)
    assert until(lambda: run(f'disk import db --path {path} --host ash').returncode == 0, 20, 0.5); in_place.upgrade(tw)
else: tw('disk create db --size 16M --host ash'); path = image('ash')
def write(value): h = conn('ash', 'db'); assert finish(h, send(h, value), 10); h.shutdown()
def read(host):
    try:
        h, buffer = conn(host, 'db'), nbd.Buffer(512)
        return buffer.to_bytearray()[0] if finish(h, h.aio_pread(buffer, 0), 3) else None
    except nbd.Error: return None
write(1)
if 'alone' not in sys.argv: tw('standby add db --to birch --sync'); current('db')
time.sleep(1)
shutil.copyfile(path, f'{ROOT}/yesterday.raw'); write(2); time.sleep(3)
stop(); shutil.copyfile(f'{ROOT}/yesterday.raw', path); agent('ash', *options)
until(lambda: read('ash') is not None, 20); time.sleep(5); seen = read('ash')
state = f'the standby is {(standby("db") or {}).get("state")} and holds {read("birch")}; alerts {alerts()}'
if seen == 1: state += f'; a move exits {run("move start db --to cedar --wait").returncode}, and cedar serves {read("cedar")}'
verdict(seen == 1, f'ash serves 1 where 2 was flushed; {state}', f'read {seen}; {state}')
