"""A lone disk's drive flips a bit in the block that was written last, long afterwards, and its host then loses power.
The disk must come back, and only reads of that block may fail.

With `control` the bit is in another block. With `busy` the guest writes elsewhere just before the power fails. An older image could look
just like that, so the copy may be quarantined. The advised recovery must then give an error for that block, and have all the others.
With `busy strict` the quarantine is a defect too (P79)."""
import sys

from rigs.checksum_rig import *

AT, data = MIB, random.randbytes(8 * MIB)
hosts('ash', 'ash'); ash = H['ash']; tw('disk create db --size 8M --host ash'); put('db', data)
last = AT + 4096 * IS_CONTROL; put('db', data[last:last + 4096], last)
time.sleep(32); rot('db', 'ash', AT + 100)
if 'busy' in sys.argv: guest('db').pwrite(data[:4096], 0)
epoch = show('db')['epoch']; ash.power_off(); sh('rm -f /dev/shm/tidewater-written-*'); ash.boot()
await_('the verdict', lambda: 'copy_quarantined' in alerts() or ((it := show('db'))['serving'] and it['epoch'] > epoch), 60)
if 'copy_quarantined' not in alerts():
    assert get('db', 4096, AT) is None and get('db', 4096, 0) == data[:4096]
    verdict(False, '', 'only the damaged block fails')
say(run('alerts').said[:300]); tw('disk recover db --as new --from ash')
is_served = get('new', 4096, AT) is not None
is_whole = get('new', AT, 0) == data[:AT] and get('new', 7 * MIB - 4096, AT + 4096) == data[AT + 4096:]
verdict(is_served or not is_whole or 'busy' not in sys.argv or 'strict' in sys.argv, 'one flipped bit has quarantined the whole disk' + ', and the advised recovery serves the damage with no error' * is_served + ', and its recovery lacks sound blocks' * (not is_whole), 'the recovered disk fails only at the damaged block')
