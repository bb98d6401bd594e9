"""The owner's drive flips a bit. The guest writes another sector of that block while the standby's agent restarts.
The standby has all the other sectors, so it must catch up, and the block must be repaired. With `control` the standby stays up.
With `same` the guest writes the very sector that has the flipped bit."""
import sys

from rigs.checksum_rig import *

hosts('ash birch', 'ash'); birch = H['birch']; tw('disk create db --size 8M --host ash'); data = bytearray(random.randbytes(8 * MIB)); put('db', bytes(data))
tw('standby add db --to birch' + ' --sync' * ('sync' in sys.argv)); await_('the standby', lambda: show('db')['standby']['state'] == 'current')
rot('db', 'ash', MIB + 2048 * ('same' not in sys.argv))
if not IS_CONTROL: birch.kill()
data[MIB:MIB + 512] = b'n' * 512; put('db', b'n' * 512, MIB)
if not IS_CONTROL: time.sleep(1); birch.boot()
data[:4096] = b'l' * 4096; put('db', b'l' * 4096)
has_caught_up = until(lambda: (it := read_disk(birch, 'db', 2)) and it[:4096] == data[:4096], 30, 1)
is_repaired = get('db', 4096, MIB) == data[MIB:MIB + 4096]; say(run('alerts').said)
verdict(not (has_caught_up and is_repaired), f'the standby has caught up: {bool(has_caught_up)}; the block is repaired: {is_repaired}', 'the standby is current, and the block is repaired')
