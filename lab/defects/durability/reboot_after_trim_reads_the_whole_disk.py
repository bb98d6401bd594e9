"""A guest trims its disk of 64 GiB, as `mkfs` or `fstrim` does, and its host loses power a moment later. The disk has an asynchronous standby, and
the hosts have links of 1 Gbit/s. The owner reads all that it had not synced back from the standby before it serves, and that includes every
trimmed byte, so the disk is down for ten minutes, and nothing says why. With the argument `control`, the guest writes one block instead."""
import os, sys
from rigs.sites import *
ash, birch, cedar = Machine('ash', 'agent'), Machine('birch', 'agent'), Machine('cedar', 'controller')
ash.agent_options = birch.agent_options = ['--uplink', '125MB']
start_all(); create(ash, '64G'); protect(birch, '')
guest = ash.connect(); time.sleep(6)
if 'control' not in sys.argv:
    for gib in range(1, 64): guest.trim(1 << 30, gib << 30)
guest.pwrite(bytes([NEW]) * 4096, 4096)
assert until(lambda: birch.read(1) == NEW, 5)
ash.cut_power(); ash.start(); started = time.time()
serves = until(lambda: ash.read() == OLD, 45)
verdict(not serves, f'the disk is still down 45 s after its host came back; waiting: {tw("disk show db")["waiting"]}; alerts {alerts()}', f'it served after {time.time() - started:.1f} s')
