"""A sync standby returns, and stages its long catch-up in its spill because its drive is short of room. The drive flips one bit there.
The standby becomes current, its owner dies, and it is promoted. The guest must read the right block, or get an error. With `control` no bit flips.
With `restarted` the standby's agent restarts after the flip."""
import glob

from rigs.checksum_rig import *

SIZE = 48 * MIB
ash, birch = Host('ash', '--reserve 8M'), Host('birch', '--reserve 8M', True, '160M'); start()
tw(f'disk create db --size {SIZE} --host ash'); put('db', random.randbytes(SIZE))
tw('standby add db --to birch --sync'); await_('the standby', lambda: in_sync('db'))
birch.stop(); data = random.randbytes(SIZE); put('db', data)
ash.cap('40mbit'); birch.boot()
def staged():
    "The spill, and the offset of a block that it holds."
    for spill in glob.glob(f'{birch.dir}/copies/*/spill'):
        held = Path(spill).read_bytes()
        for at in range(MIB, len(held), MIB):
            if held[at:at + 4096] == data[at:at + 4096]: return spill, at
await_('the spill', staged, 40); ash.cap('4mbit'); time.sleep(1)
spill, at = staged(); sh(f'sync -f {spill}; dd if={spill} iflag=nocache count=0')
if not IS_CONTROL: flip(birch, spill, at)
if 'restarted' in sys.argv: time.sleep(3); birch.stop(); birch.boot()
ash.mend(); await_('the standby', lambda: in_sync('db'))
ash.kill(); tw('standby promote db')
verdict(get('db', 4096, at) not in (None, data[at:at + 4096]), f'the guest reads a flipped bit in a flushed block with no error, and the alerts are {alerts()}', 'the guest read no damage')
