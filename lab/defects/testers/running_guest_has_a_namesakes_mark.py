"""The sequel to saved_guest_has_a_namesakes_mark.py. A guest's memory is kept while its rings run, and its disk is deleted. The next disk of that name loses
its write session, and is attached again and again. After 91 attachments for each epoch between the two sessions, the marks have gone round, and the old guest is taken for
the new disk's. With `control`, the disk is attached only three times."""
from clients_rig import *
import glob
begin('ash', 'birch')
def mark(guest): return struct.unpack_from('<H', guest.ram, guest.layout(0)[2] + 4 + 8 * guest.size)[0] >> 1
def run_guest(value, host):
    guest = Guest(slot_bytes=4096).connect(socket_of(host, '--force')); assert guest.write(value, 8192) == OK
    guest.close(); return guest
tw('disk create db --size 1M --host ash'); old = run_guest(1, 'ash'); tw('disk delete db --force')
tw('disk create db --size 1M --host ash')
# This file makes a copy admit that it has lost unflushed writes, as it does after a power cut.
kill('ash')
for identity in glob.glob(f'{ROOT}/ash/**/identity', recursive=True): open(f'{os.path.dirname(identity)}/lost-writes', 'w').close()
start_agent('ash'); assert until(lambda: show()['epoch'] > 1 and show()['serving'], 30)
for count in range(1, 4 if IS_CONTROL else 200):
    host = ('ash', 'birch')[count % 2]; new = run_guest(2, host)
    for descriptor in new.kicks + new.calls: os.close(descriptor)
    if mark(new) == mark(old): break
status = old.migrate(socket_of(host)).write(3, 8192)
state = f"after {count} attachments, the guest of the deleted disk has written with status {status}, and the block holds {block('ash')}"
verdict(status == OK or block('ash') != 2, state, state)
