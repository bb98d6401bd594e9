"""An agent is killed while it waits for a sync, and that sync then fails. The guest's flush succeeds, and its write is gone.

docs/reliability.md admits to "a kill between a failed fsync and its record". The window is much longer than that: it is the whole of the sync,
which takes many seconds on a drive that is about to fail it. That is just when an operator or a watchdog kills the agent.

With `sound` the sync succeeds, and the kill must then cost the guest only a pause. With `neighbour` the sync that fails is another disk's commit.

Works with the release binary."""
from rigs import drive, rig; import sys, time; from rigs import units
from rigs.drive import finish, flush, read, write
OLD, NEW = 1, 2
ash = drive.Drive('ash')
units.of_agent('ash')
rig.start()
rig.tw('disk create db --size 16M --host ash')
h = rig.conn('birch', 'follow/db')
h.pwrite(bytes([OLD]) * (1 << 20), 0); h.flush()
time.sleep(3); drive.sh(f'sync -f {ash.dir}')

flusher = h
if 'neighbour' in sys.argv:
    rig.tw('disk create other --size 16M --host ash'); rig.tw('backup begin other --name monday'); rig.tw('backup end other --name monday')
    flusher = rig.conn('birch', 'follow/other'); time.sleep(3)
    for block in range(20): assert write(flusher, OLD, block, flags=drive.nbd.CMD_FLAG_FUA)  # This opens its commit log.

ash['hung'] = 1; flushes = ash['flushes']
assert write(h, NEW, 10) and (flusher is h or write(flusher, NEW, 0))
cookie = flusher.aio_flush()
assert not finish(flusher, cookie, 0.3) and ash['flushes'] == flushes + 1
rig.agents['ash']['p'].kill(); time.sleep(0.5)
failures = int('sound' not in sys.argv); ash['failing_flushes'] = failures; ash['hung'] = 0
rig.agents['ash']['p'].wait(); assert rig.until(lambda: ash['hits'] == failures, 5)
rig.agent('ash')

is_flushed = finish(h, cookie, 30) if flusher is h else flush(h, 30); found = read(h, 10)
print(f'the flush {"succeeded" if is_flushed else "failed"}; wrote {NEW}, read {found}; alerts: {drive.alerts()}')
if not failures: drive.verdict(not is_flushed or found != NEW, 'a kill during a sound sync cost the guest its connection', 'the guest only paused')
drive.verdict(is_flushed and found == OLD, 'a flush succeeded for a write that a failed sync had lost', 'no loss was hidden')
