"""The sequel to saved_guest_writes_namesake_disk.py. The mark in a guest's rings has one of 8,191 values, so two disks share one now and then.
A disk of one name is made and deleted again and again, and each has a guest whose memory is saved. After about a hundred disks, the newest has the
mark of an earlier one. That one's guest is resumed, and overwrites it. With `control`, a guest with another mark is resumed."""
from clients_rig import *
begin('ash')
def mark(guest): return struct.unpack_from('<H', guest.ram, guest.layout(0)[2] + 4 + 8 * guest.size)[0] >> 1
def save(guest):
    guest.stop(); guest.close(); os.close(guest.inflight[1][0]); guest.inflight = None
    # The saved guests must not use up this process's descriptors.
    for descriptor in guest.kicks + guest.calls: os.close(descriptor)
saved, old = {}, None
# The chance that so many disks all have different marks is 1 in 20,000.
for count in range(1, 401):
    tw('disk create db --size 1M --host ash'); path = socket_of('ash')
    new = Guest(slot_bytes=4096).connect(path); assert new.write(2, 8192) == OK; save(new)
    old = next((guest for other, guest in saved.items() if (other == mark(new)) != IS_CONTROL), None)
    if old: break
    saved[mark(new)] = new; tw('disk delete db --force')
if not old: verdict(False, '', 'no two disks had the same mark')
old.kicks, old.calls = ([os.eventfd(0, os.EFD_NONBLOCK)] for _ in range(2))
status = old.migrate(path).write(3, 8192)
state = f"the guest of an earlier disk has written to disk number {count} with status {status}, and the block holds {block('ash')}"
verdict(status == OK or block('ash') != 2, state, state)
