"""One damaged sector at the end of a standby's journal is taken for a torn write. The standby silently goes back to an older point, but
keeps its newer checkpoint, so the owner never sends the lost writes again. It is shown as `current`, and is promoted without a flushed write.

The guest writes block 0 with 1 and flushes, then block 0 with 2 and flushes, and then block 9 with 2 and flushes. The standby's agent is
killed, and the last 4 KiB sector of its journal reads as zeroes afterwards. The restart folds the older records over the image again.
The owner stays up until the standby is `current`, and only then dies. Block 9 has the later write and block 0 lacks the earlier one, so
the image is not even a point that respects flush order.

Any one sector of a record can be repaired. With `twice`, its first head is lost as well, so the damage has to be noticed."""
from rigs.mirrors import *
start()
tw('disk create db --size 16M --host ash'); tw('standby add db --to birch --sync'); current('db')
h = conn('ash', 'db')
def write(value, block): h.pwrite(bytes([value]) * 512, block * 4096); h.flush(); time.sleep(0.3)
write(1, 0); h.pwrite(bytes([7]) * 4096, 5 * 4096); h.flush(); time.sleep(0.3)
write(2, 0); write(2, 9); time.sleep(3)
kill('birch')
journal = os.path.dirname(path_of('db', 'birch')) + '/standby.0'
end = len(open(journal, 'rb').read().rstrip(b'\0')); sector = (end - 1) // 4096 * 4096
with open(journal, 'r+b') as f:
    first = int.from_bytes(os.pread(f.fileno(), 8, sector + 12), 'little'); assert 0 < first < sector
    for lost in [first, sector] if 'twice' in sys.argv else [sector]: os.pwrite(f.fileno(), bytes(4096), lost)
print(f'the journal has {end} bytes of records, and the sector at {sector} is lost')
agent('birch'); time.sleep(3)
until(lambda: standby('db')['state'] == 'current' and standby('db')['can_promote'], 30); time.sleep(2)
shown = standby('db'); print('standby:', shown['state'], 'lag', shown['lag_seconds'], 'can_promote', shown['can_promote'], '; alerts:', alerts())
print("errors in the standby's log:", log('birch').count('ERROR'))
kill('ash')
code, _, error = run('standby promote db'); print('promote: exit', code, error)
found = [conn('birch', 'db').pread(512, block * 4096)[0] for block in (0, 9)] if code == 0 else [2, 2]
print('blocks 0 and 9 were flushed as [2, 2], and read as', found)
verdict(found != [2, 2], 'a standby that was current and in sync was promoted without a flushed write', 'the flushed writes are there, or the promotion was refused')
