"""While `copy_differs` says that neither copy will be changed, the stream overwrites the standby's good blocks with the owner's bad
ones, and keeps nothing. Nobody has asked for a repair, and the guest has not written those blocks.

The owner's drive damages its image, and `disk verify` finds the difference. By default the same drive has also damaged the intent log, so
after the owner's next start the stream compares hashes, and sends whatever differs. With the argument `trim`, the owner's image has lost
4 MiB to a hole. The guest trims the 64 KiB before it while the standby's agent restarts, and the catch-up zeroes the whole hole.
With `part`, the guest writes the next 512 bytes of a block whose first 512 are damaged, and the catch-up sends the whole block.
The damage keeps its block's checksum, which would otherwise mend it."""
from rigs.mirrors import *
from rigs.hidden_damage import damage_unnoticed
story = (sys.argv[1:] or ['log'])[0]
start()
tw('disk create db --size 16M --host ash'); data = fill('ash', 'db', 16 * MIB)
tw('standby add db --to birch --sync'); current('db'); time.sleep(2)
AT, owner = 5 * MIB, path_of('db', 'ash')
damaged = 512 if story == 'part' else 4096
good = bytes(data[AT:AT + damaged])
def holders():
    "The files on the standby's host that hold the good block."
    def holds(path):
        try: return good in open(path, 'rb').read()
        except OSError: return False
    return [os.path.basename(path) for path in glob.glob(f'{ROOT}/birch/copies/*/*') if holds(path)]
if story == 'trim':
    # No hole keeps its block's checksum, so the image loses those first.
    stop('ash'); before = os.stat(owner)
    for name in glob.glob(os.path.dirname(owner) + '/sums*'): os.remove(name)
    sp.run(['fallocate', '--punch-hole', '-o', '4M', '-l', '4M', owner], check=True); os.utime(owner, ns=(before.st_atime_ns, before.st_mtime_ns))
    agent('ash'); time.sleep(3); current('db')
else: damage_unnoticed(owner, AT)
code, result, _ = run('disk verify db'); print('verify: exit', code, result['compared']); assert code == 1
print('the good block is in', holders(), '; alerts:', alerts()); assert holders()
if story == 'trim':
    stop('birch'); h = conn('ash', 'db'); h.trim(64 << 10, 4 * MIB - (64 << 10)); h.flush(); agent('birch')
elif story == 'part':
    stop('birch'); h = conn('ash', 'db'); h.pwrite(b'x' * 512, AT + 512); h.flush(); agent('birch')
else:
    stop('ash')
    for name in glob.glob(os.path.dirname(owner) + '/intents.*'): damage(name, 30, 8)
    agent('ash')
until(lambda: not holders(), 20, 0.5); time.sleep(1)
print('after the restart, the good block is in', holders(), '; alerts:', alerts(), '; verify: exit', run('disk verify db')[0])
verdict(not holders(), 'the only good version of a flushed block was overwritten without --repair, while copy_differs was firing', 'the good block still exists')
