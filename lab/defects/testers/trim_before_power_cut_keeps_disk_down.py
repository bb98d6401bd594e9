"""A guest trims the unused part of a large thin disk that has an async standby, as mkfs and fstrim do, and its host loses power a moment later.
Both hosts are then up and in touch. The disk must serve again within 30 s (P78, P43, P80). With `control` the power goes 10 s after the trim."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from sites import *
SIZE, GIB = int(os.environ.get('GIB', 512)), 1 << 30
ctl, ash, birch = Machine('ctl', 'controller'), Machine('ash', 'agent'), Machine('birch', 'agent')
start_all(); create(ash, f'{SIZE}G'); protect(birch, '')
def received(): return int(sh('ip netns exec ash cat /sys/class/net/eth0/statistics/rx_bytes'))
h = ash.connect()
assert finish(h, send(h, NEW, 0), 10); time.sleep(5)
for at in range(1, SIZE): h.trim(GIB, at * GIB)
time.sleep(10 if 'control' in sys.argv else 0.6)
ash.cut_power(); before, began = received(), time.time(); ash.start()
served = until(lambda: ash.read(wait=1) == NEW, 60)
seconds, show = time.time() - began, tw('disk show db')
print(f'after {seconds:.0f} s the owner has received {(received() - before) >> 20} MiB; serving {show["serving"]}, waiting {show["waiting"]}, alerts {alerts()}')
verdict(not served or seconds > 30, f'the disk holds 4 KiB of data, and is still down {seconds:.0f} s after its host came back', f'the disk served after {seconds:.1f} s')
