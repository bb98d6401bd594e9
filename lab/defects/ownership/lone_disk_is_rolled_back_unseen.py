"""A disk has no replica. Its guest flushes a write, and the only controller and the disk's host then go down. The host comes back from a
snapshot that was taken just before that write. The registry stores a host's positions only every two minutes, so no survivor knows of the
write, and the disk serves its old data with no alert. With `control`, the controller keeps running, and remembers the position."""
import os, sys
from rigs.sites import *
ctl, ash = Machine('ctl', 'controller'), Machine('ash', 'agent')
start_all(); create(ash); time.sleep(3)
snapshot = ash.snapshot()
assert ash.write(NEW); time.sleep(3)
if 'control' not in sys.argv: ctl.kill()
ash.revert(snapshot)
if 'control' not in sys.argv: ctl.start()
ash.start(); hosts_up(ash)
verdict(until(lambda: ash.read() == OLD, 15), f'the disk serves data from before a flushed write; alerts {alerts()}', f'it does not serve the old data; alerts {alerts()}')
