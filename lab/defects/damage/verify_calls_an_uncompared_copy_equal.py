"""`disk verify` exits 0 and says `equal` for a replica that is damaged, because it leaves out the blocks that are being sent (P54).

Only `bytes_compared` shows that. With `control`, the replica has caught up before it is damaged."""
import os

from rigs import cluster as c

c.agent('ash')
c.agent('birch')
c.start()
c.create('db', 'ash', 16)
guest = c.connect('db')
guest.pwrite(os.urandom(16 * c.MIB), 0)
guest.flush()
move = c.tw('move start db --to birch --hold' + ' --limit 200KB' * (not c.IS_CONTROL))['id']
if c.IS_CONTROL:
    c.await_('the copy', lambda: c.tw(f'move show {move}')['state'] == 'ready')
path = next(it['path'] for it in c.show('db')['copies'] if it['host'] == 'birch')
c.await_('the first data', lambda: os.path.exists(path) and os.stat(path).st_blocks > 8)  # Its seal takes 8.
with open(path, 'r+b', buffering=0) as file:
    os.pwrite(file.fileno(), b'rot' * 100, 15 * c.MIB)
done = c.run('disk verify db')
c.verdict(done.returncode == 0, f'it exits 0, and says: {done.said}', 'it does not call the copies equal')
