"""One failed sync loses writes, and nothing says so. In the last story they had been flushed, and a move that lacks them completes.

Images bypass the page cache, so their unsynced writes wait in the drive's cache. A drive that cannot write its cache out fails the flush that
happens to ask, whichever file that was for, and does not report those sectors again. The agent sees that error, but draws a conclusion only
for the file whose sync it was.

log:         the disk has a standby, and the sync that fails is that of its own intent log.
neighbour:   the sync that fails is a guest's flush of another disk on the same drive.
destination: the same, on the drive to which the disk is being moved.
outsider:    the sync that fails is another program's, so the agent sees no error. It is run only if it is named.
control:     the sync that fails is that of the disk's own image. This is handled properly, and is run only if it is named.

Without an argument the first three stories are run. Works with the release binary."""
from rigs import drive; import os; from rigs import rig; import sys, time; from rigs import units
from rigs.drive import connect, flush, read, write
OLD, NEW = 1, 2
ash = drive.Drive('ash')
systemd = units.of_agent('ash')
rig.start()
if 'outsider' in sys.argv: drive.sh(f'dd if=/dev/zero of={ash.dir}/outsider bs=4096 count=1 conv=fsync')
backing = os.open(ash.backing, os.O_RDONLY)

def story(name):
    rig.tw(f'disk create {name} --size 16M --host {"birch" if name == "destination" else "ash"}'); rig.tw(f'disk create other-{name} --size 16M --host ash')
    for disk in name, f'other-{name}': h = rig.conn('birch', f'follow/{disk}'); h.pwrite(bytes([OLD]) * (1 << 20), 0); h.flush(); h.shutdown()
    if name == 'log': rig.tw('standby add log --to birch'); rig.current('log')
    if name == 'destination':
        move = rig.tw('move start destination --to ash --hold')['id']; assert rig.until(lambda: rig.tw(f'move show {move}')['state'] == 'ready')
    # The story needs a moment at which nothing else flushes the drive. If something does, the drive loses nothing, and it is set up again.
    for block in range(10, 15):
        time.sleep(4); systemd.settle(); drive.sh(f'sync -f {ash.dir}')
        h, other = connect('birch', f'follow/{name}'), connect('birch', f'follow/other-{name}')
        at = ash.place([copy['path'] for copy in rig.tw(f'disk show {name}')['copies'] if copy['host'] == 'ash'][0], block * 4096)
        on_drive = lambda: os.pread(backing, 1, at)[0]
        if name == 'destination': assert write(h, NEW, 100); time.sleep(0.1)  # The first write after a pause gets a checkpoint at once.
        if name in ('neighbour', 'destination'): assert write(other, NEW, 0)  # The first write to a region syncs the log of its checksums.
        assert write(h, NEW, block) and (name != 'destination' or flush(h)) and (name in ('log', 'control', 'outsider') or write(other, NEW, 0))
        assert rig.until(lambda: on_drive() == NEW, 5, 0.001)
        hits = ash['hits']; ash['failing_flushes'] = 1
        if name == 'log': write(h, NEW, 100)
        elif name == 'outsider': drive.sp.run(['dd', 'if=/dev/zero', f'of={ash.dir}/outsider', 'bs=4096', 'count=1', 'conv=notrunc,fdatasync'], capture_output=True)
        else: flush(h if name == 'control' else other)
        assert rig.until(lambda: ash['hits'] > hits, 10, 0.001), 'no sync has failed'
        if rig.until(lambda: on_drive() == OLD, 0.2, 0.001): break
    else: raise RuntimeError('the drive never had the write in its cache when a flush failed')
    time.sleep(3); systemd.settle()
    if name == 'destination': print('destination: the move is', rig.tw(f'move complete {move} --wait', check=False, timeout=40).get('state'))
    is_flushed = flush(h); found = read(h, block)
    print(f'{name}: the flush on the old connection {"succeeded" if is_flushed else "failed"}; wrote {NEW}, read {found}; alerts: {drive.alerts()}')
    if name == 'log': print(f'log: the standby has {read(connect("birch", "log"), block)}, and is {rig.standby("log")["state"]}')
    return is_flushed and found != NEW  # A read that fails for its checksum does not bring the write back.

hidden = [name for name in sys.argv[1:] or ['log', 'neighbour', 'destination'] if story(name)]
drive.verdict(hidden, f'a flush succeeded for a write that a failed sync had lost ({", ".join(hidden)})', 'no loss was hidden')
