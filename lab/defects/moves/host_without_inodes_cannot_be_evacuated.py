"""A file system that has run out of inodes is full too. No disk can then be moved off it, and no alert says that the host is full.

A move must first make its logs and the copy's notes, and the reserve holds only blocks. README.md says that a full host can be evacuated on ext4.
Works with the release binary."""
from rigs import drive; import os; from rigs import rig
ash = drive.Drive('ash', '128M')
rig.start()
rig.tw('disk create db --size 16M --host ash')
h = rig.conn('birch', 'follow/db'); h.pwrite(b'\1' * (1 << 20), 0); h.flush()
os.mkdir(f'{ash.dir}/junk')
try:
    for number in range(100_000): open(f'{ash.dir}/junk/{number}', 'w').close()
except OSError: pass
assert os.statvfs(ash.dir).f_ffree == 0
move = rig.tw('move start db --to birch')['id']
is_moved = rig.until(lambda: rig.tw(f'move show {move}')['state'] == 'completed', 35, 0.5)
shown = rig.tw(f'move show {move}'); print(f'after up to 35 s the move is {shown["state"]}: {shown["error"]}; alerts: {drive.alerts()}')
drive.verdict(not is_moved and not drive.alerts(), "a host without free inodes can't be evacuated, and has no alert", 'the disk has left, or an alert says why not')
