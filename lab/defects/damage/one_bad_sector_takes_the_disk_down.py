"""One sector of the owner's drive can't be written. A disk that is tracked then takes no write at all, can't be moved off that drive, and can't
even be read once its agent has been restarted.

The write was acknowledged from the staging log, so the tracker retries it for ever, and everything waits behind it. Its data is intact in that
log. With the argument `control` the disk is not tracked: only that one write fails, and the disk is moved and read as usual.

With `committed` the write has been flushed, by way of the commit log, and must survive.

The disk is tracked here because a backup of it was once taken. A standby or a move does the same. Works with the release binary."""
from rigs import drive, rig; import sys, time
from rigs.drive import connect, flush, read, write
OLD, NEW = 1, 2
ash = drive.Drive('ash')
rig.start()
rig.tw('disk create db --size 16M --host ash')
h = rig.conn('birch', 'follow/db')
h.pwrite(bytes([OLD]) * (1 << 20), 0); h.flush()
if sys.argv[1:] != ['control']: rig.tw('backup begin db --name monday'); rig.tw('backup end db --name monday')
at = ash.place(rig.image('ash'), 10 * 4096)
is_committed = 'committed' in sys.argv
for block in range(20, 40) if is_committed else []: assert write(h, OLD, block, flags=drive.nbd.CMD_FLAG_FUA)
ash['bad_start'], ash['bad_end'] = at, at + 512
assert not is_committed or write(h, NEW, 10, flags=drive.nbd.CMD_FLAG_FUA)

print('the write to the bad sector was acknowledged:', write(h, NEW, 10))
assert rig.until(lambda: ash['hits'] > 0, 10); time.sleep(3)
h = connect('birch', 'follow/db')
print('a write elsewhere succeeds:', bool(h) and write(h, NEW, 200) and flush(h))
move = rig.tw('move start db --to birch')['id']
has_ended = rig.until(lambda: rig.tw(f'move show {move}')['state'] in ('completed', 'failed'), 45, 0.5)
shown = rig.tw(f'move show {move}'); print(f'after up to 45 s the move is {shown["state"]}: {shown["error"]}')
rig.agents['ash']['p'].kill(); rig.agents['ash']['p'].wait(); rig.agent('ash')
h = connect('birch', 'follow/db', 30)
is_readable = bool(h) and read(h, 0) == OLD and (not is_committed or read(h, 10) == NEW)
print(f'after a restart of the agent a flushed block can be read: {is_readable}; alerts: {[a["message"] for a in rig.tw("alerts")]}')
print('disk recover:', rig.tw('disk recover db --as rescued --from ash', check=False, timeout=30) if not is_readable else 'not needed')
drive.verdict(not (has_ended and is_readable), f'after one bad sector the move {"ends" if has_ended else "never ends"}, and the disk is {"readable" if is_readable else "unreadable"}', 'the move ended, and the disk can be read')
