"""One damaged byte in a log loses writes, and nothing says so.

staging: the drive is slow, so acknowledged writes wait in the staging log. The agent is killed, and one byte of that log changes. Recovery takes
    the damaged record for the end, although whole records follow it and the power was never cut. The guest stays connected, and its flush succeeds.
commit:  a write with FUA is acknowledged from the commit log, the power is cut, and one byte of that record changes. Recovery takes it for torn.
sector:  like the first, but the last sector of the log reads as zeroes, together with the proof that it had records. It is run only if it is named.
erased:  like the second, but two blocks of that record read as zeroes. It is run only if it is named.

Each story passes if the writes are there, or else if the guest is disconnected (staging), or the disk is refused or has an alert (commit).
Without an argument the first two are run. Works with the release binary."""
from rigs import drive; import glob, os; from rigs import rig; import sys, time
from rigs.drive import connect, flush, read, write
OLD = 1
ash = drive.Drive('ash')
rig.start()

def write_buffer(directory):
    "The name ends with the directory's time of birth, so an earlier directory with the same inode comes first."
    return sorted(glob.glob(f'/dev/shm/tidewater-writes-*-{os.stat(directory).st_dev:x}-{os.stat(directory).st_ino:x}-*'))[-1:]

def damage(paths, value):
    "Changes one byte of the block that is filled with `value`, and returns whether a log had it."
    for path in paths:
        with open(path, 'r+b') as f:
            at = f.read().find(bytes([value]) * 256)
            if at >= 0: os.pwrite(f.fileno(), b'\xff', at + 100); return True

def erase_last_sector(paths, value):
    "Zeroes the sector of a staging file in which the block that is filled with `value` ends, and returns whether a file had it."
    for path in paths:
        with open(path, 'r+b') as f:
            at = f.read().find(bytes([value]) * 4096)
            if at >= 0: os.pwrite(f.fileno(), bytes(4096), (at + 4095) // 4096 * 4096); return True

def erase_block(path, value):
    "Zeroes the first block of the log that has a part of the write of `value`, and returns whether there was one."
    with open(path, 'r+b') as f:
        at = f.read().find(bytes([value]) * 200)
        if at >= 0: os.pwrite(f.fileno(), bytes(4096), at // 4096 * 4096); return True

def story(name):
    directory = os.path.dirname(rig.tw(f'disk create {name} --size 16M --host ash')['copies'][0]['path'])
    h = rig.conn('birch', f'follow/{name}'); h.pwrite(bytes([OLD]) * (1 << 20), 0); h.flush()
    rig.tw(f'backup begin {name} --name monday'); rig.tw(f'backup end {name} --name monday')  # From here on the disk is tracked.
    time.sleep(3); agent = rig.agents['ash']['p']
    if name not in ('commit', 'erased'):
        ash['hung'] = 1
        assert write(h, 0x40, 0); time.sleep(2.5)
        blocks = range(1, 9); assert all(write(h, 0x40 + block, block) for block in blocks)
        agent.kill(); time.sleep(0.3); ash['hung'] = 0; agent.wait()
        assert damage(write_buffer(directory), 0x41) if name == 'staging' else erase_last_sector(write_buffer(directory), 0x48), 'the write is not in the staging log'
        rig.agent('ash')
        is_flushed = flush(h, 30); lost = [block for block in blocks if read(h, block) == OLD]
        print(f'{name}: the flush on the old connection {"succeeded" if is_flushed else "failed"}; blocks with old data: {lost}; alerts: {drive.alerts()}')
        return is_flushed and lost
    for block in range(1, 21): assert write(h, 0x60 + block, block, flags=drive.nbd.CMD_FLAG_FUA)
    ash.cut_power(agent); ash.mount()
    logs = [f'{directory}/log']
    assert damage(logs, 0x60 + 20) if name == 'commit' else all(erase_block(logs[0], 0x60 + 20) for _ in range(2)), 'the write is not in the commit log'
    rig.agent('ash')
    fresh_read = lambda: (h := connect('birch', f'follow/{name}', 3)) and read(h, 20, 3)
    rig.until(fresh_read, 20, 0.5); time.sleep(2); found = fresh_read()  # The first connections may be dropped, because of the power cut.
    print(f'commit: wrote {0x60 + 20} with FUA, read {found}; alerts: {drive.alerts()}')
    return found == OLD and not drive.alerts()

hidden = [name for name in sys.argv[1:] or ['staging', 'commit'] if story(name)]
drive.verdict(hidden, f'a damaged log lost writes silently ({", ".join(hidden)})', 'no loss was hidden')
